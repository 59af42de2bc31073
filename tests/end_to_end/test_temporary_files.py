"""The files that ranks leave in temporary directories are stored beside the output."""

import threading

from tests.harness.commands import read_files
from tests.harness.loopback_s3 import create_error

LEAVE_FILES = """
import os, pathlib
temporary = pathlib.Path(os.environ["TMPDIR"])
(temporary / "results").mkdir()
(temporary / "results" / "field").write_bytes(bytes([comm.rank + 1]) * 20_000_000)
"""
CHANGE_HOST_FILE = """
with open(temporary / "log", "a") as file:
    file.write(f"rank {comm.rank}")
(temporary / "a\\nb").touch()
"""
LEAVE_OTHER_FILES = """
import os, pathlib
temporary = pathlib.Path(os.environ["TMPDIR"])
(temporary / "removed").write_text("a")
(temporary / "removed").unlink()
(temporary / "link").symlink_to("removed")
home_cache = pathlib.Path(os.environ["XDG_CACHE_HOME"])
for directory in (home_cache, temporary / "__pycache__", pathlib.Path("/dev/shm")):
    directory.mkdir(exist_ok=True)
    (directory / "cached").write_text("a")
"""


def get_expected_fields(job):
    return {
        f"{group}{(job.root / 'tmp').resolve()}/results/field": bytes([group + 1]) * 20_000_000
        for group in range(2)
    }


def test_files_of_each_node_are_stored_until_the_job_is_deleted(job):
    temporary, directory = (job.root / "tmp").resolve(), job.store_path / "job" / "temporary-files"
    (temporary / "log").write_text("host, ")
    (temporary / "unchanged").write_text("host")
    job.write_program(end=LEAVE_FILES + CHANGE_HOST_FILE, step_count=10)
    expected_files = get_expected_fields(job)
    for group in range(2):
        expected_files[f"{group}{temporary}/log"] = f"host, rank {group}".encode()
        expected_files[f"{group}{temporary}/a%0Ab"] = b""
    launcher = job.start_model("--spares", 0)
    job.finish()

    assert read_files(directory) == expected_files
    assert f"6 file(s) in temporary directories, which are stored in {directory}/" in (
        launcher.stderr
    )
    assert not any("field" in name for name in job.read_output())
    job.run_command("clean", "--final-state")
    assert read_files(directory) == expected_files

    job.environment["XDG_CACHE_HOME"] = str(job.root / "home" / ".cache")
    job.write_program(end=LEAVE_OTHER_FILES, step_count=10)
    launcher = job.start_model("--spares", 0, "--fresh")
    job.finish()
    assert not directory.exists()
    assert "temporary directories" not in launcher.stderr


def test_job_that_is_killed_while_it_stores_the_files_stores_them_when_resumed(job, s3):
    has_rejected = threading.Event()

    def reject_files(request):
        if request.method == "GET" or "/temporary-files/1/" not in request.key:
            return s3.forward_request(request)
        has_rejected.set()
        return create_error(503, "SlowDown")

    s3.handle_request = reject_files
    job.write_program(end=LEAVE_FILES, step_count=10)
    launcher = job.start_model("--spares", 0)
    job.wait_until(has_rejected.is_set, "a request for a temporary file")
    job.kill_processes()
    s3.handle_request = s3.forward_request
    launcher = job.start_model("--spares", 0)

    assert launcher.wait() == 0, launcher.describe_result()
    assert "already finished" not in launcher.stderr
    prefix = "store/job/temporary-files/"
    files = {key.removeprefix(prefix): s3.read_object(key) for key in s3.list_keys(prefix)}
    assert files == get_expected_fields(job)
