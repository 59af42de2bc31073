"""Open bugs: a command before or after the program costs the job."""

import os
import tarfile

import pytest

from tests.harness.commands import require_precondition
from tests.harness.gated_jobs import LONG_FAILURE_TIMEOUT

OPTIONS = ["-n", 1, "--spares", 0, *LONG_FAILURE_TIMEOUT]
pytestmark = pytest.mark.usefixtures("kernel_support")


@pytest.mark.skipif(os.geteuid() != 0, reason="tar restores owners only for root")
@pytest.mark.xfail(strict=True, reason="FIELD-4: chown fails for root, and so does `tar xf`")
def test_root_can_extract_the_archive_of_another_user(job):
    member = tarfile.TarInfo("grid.txt")
    member.uid = member.gid = 1000
    with tarfile.open(job.directory / "case.tar", "w") as archive:
        archive.addfile(member)
    launcher = job.start(*OPTIONS, "tar", "xf", "case.tar")
    assert launcher.wait() == 0, launcher.stderr
    assert job.read_output() == {"grid.txt": b""}


@pytest.mark.xfail(strict=True, reason="KB-45: a corrected --post command needs --fresh")
def test_resume_accepts_a_corrected_post_command(job):
    program = ["sh", "-c", "echo 1 >result"]
    launcher = job.start(*OPTIONS, "--post", "cp misspelled merged", *program)
    require_precondition(launcher.wait() == 1 and "misspelled" in launcher.stderr, "--post fails")
    launcher = job.start(*OPTIONS, "--post", "cp result merged", *program)
    assert launcher.wait() == 0, launcher.stderr
    assert job.read_output() == {"result": b"1\n", "merged": b"1\n"}
