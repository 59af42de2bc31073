"""`--skip-final-flush` omits a flush that would take an hour at this rate."""

from tests.end_to_end.paths import PROGRAMS
from tests.harness.commands import read_files
from tideover.protocol import history

ARGUMENTS = ("--nodes", 2, "--flush-bandwidth", "20kB/s", PROGRAMS / "large_state_model.py")
EXPECTED_FILES = {"result-0.txt": b"done", "result-1.txt": b"done"}


def test_job_finishes_without_the_final_flush_on_request(job):
    job.start("--skip-final-flush", *ARGUMENTS)
    job.finish()
    assert read_files(job.output_path) == EXPECTED_FILES
    assert [entry.final_state for entry in job.read_events(history.OutputCompleted)] == ["skipped"]


def test_error_in_the_final_publication_ends_a_job_that_skips_its_final_flush(job):
    """The store refuses an `output/` that is a link."""
    job.write_program(step_count=10, is_held=True)
    launcher = job.start_model("--spares", 0, "--skip-final-flush")
    job.wait_until(lambda: job.gates.arrivals, "the last step")
    job.output_path.symlink_to(job.root / "absent")
    job.gates.release()
    assert launcher.wait() == 1
    assert "output is a symbolic link" in launcher.stderr
