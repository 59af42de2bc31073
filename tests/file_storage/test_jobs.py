"""The run directory's bytes in real jobs, through a kill, a reclaim and a resume."""

import functools
import shutil
import sys
from pathlib import Path

import pytest

from tests.harness.commands import read_files, wait_until
from tests.harness.driver import JobDriver
from tideover.store.commit_log import CommitLog

STOP_PROGRAM = b"""
import os, time
from mpi4py import MPI
from gate import pass_gate
pass_gate(MPI.COMM_WORLD)
text = open("forcing.bin").read()
while not MPI.COMM_WORLD.allreduce(int(os.path.exists("STOP"))):
    time.sleep(0.05)
open(f"result_{MPI.COMM_WORLD.rank}", "w").write(text)
"""


@pytest.fixture
def job(tmp_path, job_root):
    """The fixture of all end-to-end tests, which this directory's `job` hides."""
    driver = JobDriver(tmp_path, job_root)
    yield driver
    driver.close()
    driver.print_logs()


@pytest.fixture
def model_job(sandbox_job):
    sandbox_job.add_input("model.py", Path(__file__).with_name("model.py").read_bytes())
    sandbox_job.add_input("scale.txt", b"2.5")
    sandbox_job.add_input("series.txt", b"an earlier line\n")
    return sandbox_job


def limit_work_directory(job, size):
    """Give each `tideover run` a private tmpfs of `size` for the files of all its nodes."""
    mount = f'mount -t tmpfs -o size={size} none "$TMPDIR" && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "-"]
    job.start = functools.partial(job.start, prefix=prefix)


def test_output_of_ten_disks_moves_with_no_piece(model_job):
    """FILE-1 to FILE-3, and FILE-5. The host's inputs change after their first read."""
    job, frame_count = model_job.job, 80
    limit_work_directory(job, "16m")
    model_job.start(2, 1, "model.py", frame_count)
    model_job.advance_to_gate(0)
    (job.directory / "scale.txt").write_text("edited")
    (job.directory / "series.txt").unlink()
    (job.directory / "late.txt").touch()
    model_job.run_through_faults()
    model_job.advance_to_gate(3)
    model_job.commit()
    commit = CommitLog(job.store).read_tail().newest_commit
    assert commit.largest_group_bytes < frame_count * 1_000_000
    model_job.finish()
    model_job.assert_equal_to_mpiexec(sys.executable, "model.py", str(frame_count))
    chunk_bytes = sum(job.store.list_sizes("chunks").values())
    assert chunk_bytes < 1.05 * sum(map(len, read_files(job.output_path).values()))


def test_backup_of_a_running_job_gives_the_exact_output(model_job):
    """STORE-23: the backup's `output/` is newer than the rest, and is restored in place."""
    job, directory = model_job.job, model_job.job.output_path.parent
    model_job.start(2, 1, "model.py", 2)
    model_job.advance_to_gate(0)
    model_job.commit()
    wait_until((job.output_path / "scratch_1").exists, "a publication")
    (job.output_path / "frame_0.bin").write_bytes(bytes(2_000_000))
    (job.output_path / "of_a_later_commit").write_text("unknown")
    model_job.stop_and_resume()
    model_job.finish()
    model_job.assert_equal_to_mpiexec(sys.executable, "model.py", "2")
    assert read_files(directory / "unknown-output") == {"of_a_later_commit": b"unknown"}

    # An outdated file of a backup that is restored in place, and the late upload of K19.
    small_bytes = (job.output_path / "small_0_0").read_bytes()
    for name in ("small_0_0", "scratch_1"):
        (job.output_path / name).write_bytes(b"x" * len(small_bytes))
        assert job.start(*list_arguments(model_job)).wait() == 1
        assert f"{name!r}" in job.launcher.stderr
        (job.output_path / name).unlink()
    assert job.start(*list_arguments(model_job)).wait() == 0
    (job.output_path / "small_0_0").write_bytes(small_bytes)

    shutil.copytree(directory.rename(directory.with_name("original")), directory)
    assert job.start(*list_arguments(model_job)).wait() == 0
    (job.output_path / "small_0_0").write_text("0 0")
    assert job.start(*list_arguments(model_job)).wait() == 1
    assert "'small_0_0'" in job.launcher.stderr


def list_arguments(sandbox_job):
    node_count, ranks_per_node, *arguments = sandbox_job._arguments
    return ["--nodes", node_count, "--ranks-per-node", ranks_per_node, *arguments]


def test_changed_input_stops_the_job_until_it_is_restored(sandbox_job):
    """K9. The job then runs until the user hands it a file."""
    job = sandbox_job.job
    sandbox_job.add_input("model.py", STOP_PROGRAM)
    sandbox_job.add_input("forcing.bin", b"wind")
    sandbox_job.start(2, 1, "model.py")
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    (job.directory / "forcing.bin").write_bytes(b"rain")
    sandbox_job.gates.open_count = 1
    assert job.launcher.wait() == 1
    assert "forcing.bin' is not as the job first saw it" in job.launcher.stderr
    (job.directory / "forcing.bin").write_bytes(b"wind")
    sandbox_job.start(2, 1, "model.py")
    job.wait_for_status(lambda status: status.state == "running")
    job.store.put("inbox/STOP", b"")
    sandbox_job.finish()
    assert read_files(job.output_path) == {"result_0": b"wind", "result_1": b"wind"}
