"""The commands as a user runs them: short jobs, status, refusals and Ctrl-C."""

import contextlib
import gzip
import json
import os
import signal

import psutil
import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import is_running, read_files, wait_until
from tests.harness.driver import STENCIL
from tests.stencil.oracle import compute_expected_result


@pytest.mark.parametrize(
    ("node_count", "ranks_per_node", "step_count"), [(1, 1, 0), (2, 1, 0), (2, 1, 1), (3, 2, 40)]
)
def test_stencil_matches_the_oracle(job, node_count, ranks_per_node, step_count):
    arguments = ["--block-size", "4", "--steps", str(step_count), "--output-interval", "1"]
    layout = ["--nodes", node_count, "--ranks-per-node", ranks_per_node, "--spares", 0]
    job.start(*layout, *STENCIL, *arguments)

    assert job.finish()["state"] == "finished"
    expected = compute_expected_result(node_count * ranks_per_node, arguments)
    assert job.launcher.stdout.splitlines() == expected.stdout_lines
    assert read_files(job.output_path) == expected.output_files


def test_exit_flushes_files_as_python_does(job):
    (job.directory / "model.py").write_text(
        """
import atexit, gzip, pickle, threading, tideover
job = tideover.init()
class Model:
    def state_dict(self): return {}
    def load_state_dict(self, values): pass
def main():
    model = Model()
    job.run(lambda model, step: None, model, 2)
    model.file = open(job.output_directory / "attribute", "w")
    model.file.write("text")
main()
archive = gzip.open(job.output_directory / "global.gz", "wt")
archive.write("text")
atexit.register(lambda: (job.output_directory / "pickle").write_bytes(pickle.dumps(Model())))
threading.Timer(0.1, (job.output_directory / "thread").write_text, ["text"]).start()
print("no line end", end="")
"""
    )
    job.start("--nodes", 1, "--spares", 0, "model.py")

    job.finish()
    files = read_files(job.output_path)
    assert files["attribute"] == files["thread"] == gzip.decompress(files["global.gz"]) == b"text"
    assert b"Model" in files["pickle"]
    assert job.launcher.stdout == "no line end"


def test_status_and_refusals_do_not_disturb_a_running_job(job):
    launcher = gated.start_gated(job, 2, 2, *gated.FREQUENT_CHECKPOINTS, *gated.GATED_STENCIL)
    gated.wait_for_progress(job)

    table = job.start_command("status")
    report = job.start_command("status", "--json")
    wrong_token = job.start_command("status", TIDEOVER_TOKEN="another-token-of-valid-length")
    second = job.start_command("run", "--nodes", 2, "--ranks-per-node", 2, *gated.GATED_STENCIL)
    assert [command.wait() for command in (table, report, wrong_token, second)] == [0, 0, 1, 1]
    assert "token" in wrong_token.stderr
    assert "already running" in second.stderr
    status = json.loads(report.stdout)
    assert status["state"] == "running"
    assert status["store_step"] <= status["committed_step"] <= status["step"]
    assert sorted(node["ranks"] for node in status["nodes"]) == [[], [0, 1], [2, 3]]
    assert sum(node["is_coordinator"] for node in status["nodes"]) == 1
    rows = {line.split()[0]: line.split() for line in table.stdout.splitlines() if line}
    for node in status["nodes"]:
        assert os.getpgid(node["pid"]) == node["pid"] == int(rows[node["id"]][1])
        assert bool(node["replica_nodes"]) == bool(node["ranks"])
    gated.open_gate(job)

    assert job.finish()["rollback_count"] == 0
    gated.assert_stencil_result(job, 4, launcher.stdout)
    report = job.start_command("status", "--json")
    assert report.wait() == 0
    assert json.loads(report.stdout)["state"] == "finished"
    assert "Verdict: all promises kept" in job.run_command("check")


def assert_no_temporary_file(job):
    lock_directory = job.root / "tmp" / f"tideover-{os.geteuid()}"
    assert set((job.root / "tmp").rglob("*")) <= {lock_directory}


def list_used_paths(processes):
    paths = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            paths += [item.path for item in (*process.memory_maps(), *process.open_files())]
            paths.append(process.cwd())
    assert any("memfd:tideover" in path for path in paths)
    return paths


def interrupt_and_assert_clean_exit(job, interrupt):
    processes = psutil.Process(job.launcher.process.pid).children(recursive=True)
    assert not [path for path in list_used_paths(processes) if path.startswith("/dev/shm/")]
    interrupt()
    assert job.launcher.wait() == 130

    # Shared memory has no name, so it ends with the processes.
    pids = [process.pid for process in processes]
    wait_until(lambda: not any(map(is_running, pids)), "the end of every process")
    assert_no_temporary_file(job)
    assert "Traceback" not in job.launcher.stderr


def press_ctrl_c(job):
    os.killpg(job.launcher.process.pid, signal.SIGINT)


def test_ctrl_c_saves_and_stops_and_the_job_resumes(job):
    first = gated.start_gated(job, 2, 2, *gated.GATED_STENCIL)
    job.wait_for_status(lambda status: status.step > 15)

    interrupt_and_assert_clean_exit(job, lambda: press_ctrl_c(job))
    assert job.read_summary()["state"] == "stopped"
    gated.open_gate(job)
    second = gated.start_gated(job, 2, 2, *gated.GATED_STENCIL)

    job.finish()
    gated.assert_stencil_result(job, 4, first.stdout + second.stdout)
    gated.assert_no_step_repeated(job, 4)


def test_second_ctrl_c_stops_a_job_that_cannot_save(job):
    gated.start_gated(job, 2, 1, *gated.GATED_STENCIL)
    status = gated.wait_for_progress(job, is_committed=False)
    gated.list_rank_processes(job, gated.find_node(status, 1))[0].parent().suspend()

    def press_twice():
        press_ctrl_c(job)
        wait_until(lambda: "Ctrl-C again" in job.launcher.stderr, "the reply to Ctrl-C")
        press_ctrl_c(job)

    interrupt_and_assert_clean_exit(job, press_twice)
    gated.start_gated(job, 2, 1, *gated.GATED_STENCIL)
    gated.wait_for_progress(job, is_committed=False)
    gated.open_gate(job)
    job.finish()
    gated.assert_stencil_result(job, 2, is_resumed=True)
