"""Jobs that must not exit with 0 and wrong or incomplete output."""

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from tests.sandbox.harness import STEP_COUNT, assert_equal_files, require_precondition

# Runs a command in a private mount namespace, with a 4 MiB tmpfs on the next argument.
TMPFS_SCRIPT = 'mount -t tmpfs -o size=4m tmpfs "$0" && exec "$@"'
TMPFS_PREFIX = ("unshare", "--map-root-user", "--mount", "sh", "-c", TMPFS_SCRIPT)


def test_numba_generator_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import numba

        @numba.njit
        def seed_kernel(seed):
            np.random.seed(seed)

        @numba.njit
        def draw_noise():
            return np.random.random()

        seed_kernel(100 + comm.rank)
        log = open(output_directory / f"rank_{comm.rank}.log", "a")
        """,
        step="""
        state["u"] += draw_noise()
        print(step, state["u"][0], file=log, flush=True)
        """,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(), expected)


def test_input_file_offset_survives_reclaim(sandbox):
    lines = (f"{index}\n" for index in range(5000))
    (sandbox.current_directory / "forcing.txt").write_text("".join(lines))
    sandbox.write_program(
        setup="""
        forcing = open("forcing.txt")
        log = open(output_directory / f"rank_{comm.rank}.log", "a")
        """,
        step="""
        state["u"] += float(forcing.readline())
        print(step, state["u"][0], file=log, flush=True)
        """,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(), expected)


def test_generator_outside_state_is_restored_or_diagnosed(sandbox):
    sandbox.write_program(
        setup="""
        noise_source = np.random.default_rng(42 + comm.rank)
        log = open(output_directory / f"rank_{comm.rank}.log", "a")
        """,
        step="""
        state["u"] += noise_source.random(4)
        print(step, state["u"][0], file=log, flush=True)
        """,
    )
    expected = sandbox.run_reference()
    pattern = r"noise_source|generator|(outside|not in) (of )?the state"
    sandbox.assert_output_or_error(sandbox.run_with_reclaim(), expected, pattern)


def test_rotation_by_modification_time_survives_reclaim(sandbox):
    """The order of the names differs from that of the steps: snapshot_100 precedes snapshot_20."""
    sandbox.write_program(
        setup="""
        directory = output_directory / f"rank_{comm.rank}"
        directory.mkdir()
        """,
        step="""
        if step % 5 == 0:
            np.save(directory / f"snapshot_{step}.npy", state["u"])
            for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-40]:
                path.unlink()
        """,
        step_count=280,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(step=105), expected)


def test_big_endian_send_is_converted_or_refused(sandbox):
    sandbox.write_program(
        setup="received = np.zeros(4)",
        step="""
        if comm.rank == 0:
            comm.Send(np.arange(1.0, 5.0).astype(">f8"), 1)
        else:
            comm.Recv(received, 0)
            (output_directory / "received.txt").write_text(str(received.tolist()))
        """,
        step_count=3,
    )
    launcher = sandbox.start_launcher()
    if launcher.wait_for_exit() != 1:
        assert launcher.returncode == 0, launcher.describe_result()
        assert sandbox.read_output()["received.txt"].decode() == "[1.0, 2.0, 3.0, 4.0]"


def test_changed_environment_variable_does_not_alter_resumed_job(sandbox):
    sandbox.write_program(
        setup="""
        scale = float(os.environ["MODEL_SCALE"])
        state["u"] *= scale
        """,
        step='state["u"] += scale',
    )
    sandbox.environment["MODEL_SCALE"] = "1"
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher()
    sandbox.wait_for_step(20)
    launcher.terminate()
    require_precondition(launcher.wait_for_exit() == 130, "the job stops before its last step")
    sandbox.environment["MODEL_SCALE"] = "2"
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected)


def test_snapshots_in_node_local_directory_are_kept_or_refused(sandbox):
    """Each agent has its own current directory, which is deleted with its node."""
    sandbox.write_program(
        step="""
        if step % 10 == 5:
            np.save(f"snapshot_{step}_{comm.rank}.npy", state["u"])
        """
    )
    directories = {}
    for index in range(3):
        directory = shutil.copytree(sandbox.current_directory, sandbox.root / f"disk{index}")
        directories[sandbox.start_agent(directory=directory)] = directory
    if status := sandbox.wait_for_step(40):
        pid = next(node["pid"] for node in status["nodes"] if 0 in node["ranks"])
        reclaimed = next(agent for agent in directories if agent.pid == pid)
        reclaimed.terminate()
        require_precondition(reclaimed.wait_for_exit() != 0, "the notice precedes the last step")
        shutil.rmtree(directories.pop(reclaimed))
    if 1 in [agent.wait_for_exit() for agent in directories]:
        return
    locations = [*directories.values(), sandbox.store / "job" / "output"]
    actual = {path.name for location in locations for path in location.rglob("snapshot_*")}
    expected = {
        f"snapshot_{step}_{rank}.npy" for step in range(5, STEP_COUNT, 10) for rank in (0, 1)
    }
    missing_names = sorted(expected - actual)
    assert not missing_names, f"no agent reported an error, but files are lost: {missing_names}"


def test_merge_on_rank_zero_finds_parts_with_exists(sandbox):
    sandbox.write_program(
        end="""
        (output_directory / f"part_{comm.rank}.txt").write_text(f"{comm.rank}\\n")
        comm.Barrier()
        if comm.rank == 0:
            paths = [output_directory / f"part_{rank}.txt" for rank in range(comm.size)]
            parts = [path.read_text() for path in paths if path.exists()]
            (output_directory / "merged.txt").write_text("".join(parts))
        """,
        step_count=5,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher(), expected)


def start_agents_on_tmpfs(sandbox):
    """Start two agents, each with a private tmpfs. Map each to the path of a filler file there."""
    directory = sandbox.root / "work"
    directory.mkdir()
    prefix = (*TMPFS_PREFIX, directory)
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("cannot mount a tmpfs in a private mount namespace")
    agents = [sandbox.start_agent("--work-directory", directory, prefix=prefix) for _ in range(2)]
    return {agent: Path(f"/proc/{agent.pid}/root{directory}/filler") for agent in agents}


def fill_disk(filler_path):
    with pytest.raises(OSError, match="No space left"):
        filler_path.write_bytes(bytes(5 << 20))


def assert_complete_or_failed(sandbox, agents, expected):
    exit_codes = [agent.wait_for_exit() for agent in agents]
    if 1 not in exit_codes:
        assert exit_codes == [0, 0]
        assert_equal_files(sandbox.read_output(), expected)


def test_full_disk_under_c_stream_is_survived_or_reported(sandbox):
    """The disk is full for at least 40 steps. The program checks the result of each call."""
    sandbox.write_program(
        setup="""
        import ctypes
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        log_path = output_directory / f"rank_{comm.rank}.log"
        stream = ctypes.c_void_p(libc.fopen(bytes(log_path), b"a"))
        """,
        step='assert libc.fputs(b"%0199d\\n" % step, stream) >= 0',
        end="assert libc.fclose(stream) == 0",
        step_count=300,
    )
    expected = sandbox.run_reference()
    filler_paths = start_agents_on_tmpfs(sandbox)
    require_precondition(sandbox.wait_for_step(20), "the job runs on the tmpfs")
    for path in filler_paths.values():
        fill_disk(path)
    sandbox.wait_for_step((sandbox.get_status().get("step") or 0) + 40)
    for path in filler_paths.values():
        with suppress(OSError):  # The tmpfs is gone if its agent has exited.
            path.unlink()
    assert_complete_or_failed(sandbox, filler_paths, expected)


def test_full_disk_under_file_left_open_at_exit_is_survived_or_reported(sandbox):
    """The text fits into the file object's buffer, so the first write occurs at the exit."""
    sandbox.write_program(
        setup="""
        # Allocates the block that the template needs to write this file after job.run.
        np.save(output_directory / f"final_{comm.rank}.npy", state["u"])
        """,
        end="""
        report = open(output_directory / f"report_{comm.rank}.txt", "w")
        report.write("x" * 5000)
        """,
    )
    expected = sandbox.run_reference()
    require_precondition(len(expected["report_0.txt"]) == 5000, "python flushes the file at exit")
    filler_paths = start_agents_on_tmpfs(sandbox)
    require_precondition(sandbox.wait_for_step(20), "the job runs on the tmpfs")
    for path in filler_paths.values():
        fill_disk(path)
    assert_complete_or_failed(sandbox, filler_paths, expected)


def test_child_process_finishes_writing_after_job_run(sandbox):
    (sandbox.current_directory / "writer.py").write_text(
        "import sys, time\n"
        "with open(sys.argv[1], 'w') as file:\n"
        "    for index in range(6):\n"
        "        print(index, file=file, flush=True)\n"
        "        time.sleep(0.6)\n"
    )
    sandbox.write_program(
        end="""
        import subprocess
        path = output_directory / f"child_{comm.rank}.txt"
        child = subprocess.Popen([sys.executable, "writer.py", path])
        time.sleep(0.5)
        """,
        step_count=5,
    )
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
    output = sandbox.read_output()
    assert [output.get(f"child_{rank}.txt") for rank in (0, 1)] == [b"0\n1\n2\n3\n4\n5\n"] * 2


def test_token_is_not_in_environment_of_rank(sandbox):
    sandbox.write_program(
        setup="""
        import subprocess
        code = "import os; print(os.environ.get('TIDEOVER_TOKEN'))"
        (output_directory / f"rank_{comm.rank}.txt").write_text(str(os.getenv("TIDEOVER_TOKEN")))
        child_output = subprocess.check_output([sys.executable, "-c", code])
        (output_directory / f"child_{comm.rank}.txt").write_bytes(child_output)
        """,
        step_count=3,
    )
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
    token = sandbox.environment["TIDEOVER_TOKEN"].encode()
    names = sorted(name for name, content in sandbox.read_output().items() if token in content)
    assert not names, f"these output files contain the value of TIDEOVER_TOKEN: {names}"
