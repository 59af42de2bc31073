"""Tools that restore the owners of files, as root does in a container or on a cloud machine."""

import os
import tarfile

import pytest

from tests.harness.gated_jobs import LONG_FAILURE_TIMEOUT

OPTIONS = ["-n", 1, "--spares", 0, *LONG_FAILURE_TIMEOUT]
pytestmark = pytest.mark.usefixtures("kernel_support")


@pytest.mark.parametrize("prefix", [(), ("unshare", "--map-root-user")], ids=["host", "container"])
def test_root_can_extract_the_archive_of_another_user(job, prefix):
    """FIELD-4"""
    members = [tarfile.TarInfo(name) for name in ("case", "case/grid", "case/link")]
    members[0].type, members[0].mode = tarfile.DIRTYPE, 0o755
    members[2].type, members[2].linkname = tarfile.SYMTYPE, "grid"
    with tarfile.open(job.directory / "case.tar", "w") as archive:
        for member in members:
            member.uid = member.gid = 1000
            archive.addfile(member)
    script = "for path in . /tmp /dev/shm; do tar xf case.tar -C $path; done"
    script += "; chgrp -R 1001 case; if chown 1000 missing; then exit 1; fi"
    job.start(*OPTIONS, "sh", "-ec", script, prefix=prefix)
    job.finish()
    assert job.read_output() == {"case/grid": b"", "case/link": b""}


def test_other_user_can_change_the_group_but_not_the_owner(job):
    prefix = ("unshare", "--map-user=1000", "--map-group=1000") if os.geteuid() == 0 else ()
    script = "touch result; chgrp 1001 result; LC_ALL=C chown 0 result 2>result || true"
    job.start(*OPTIONS, "sh", "-ec", script, prefix=prefix)
    job.finish()
    assert job.read_output()["result"].endswith(b"Operation not permitted\n")


def test_new_directory_inherits_the_set_group_id_bit(job):
    """FILE-701"""
    (job.directory / "input").mkdir()
    (job.directory / "input").chmod(0o2755)
    script = "umask 22; mkdir own; chmod g+s own; mkdir -p input/a/b own/a plain; touch own/file"
    script += "; stat -c %a input/a/b own/a plain own/file"
    job.start(*OPTIONS, "sh", "-ec", script)
    job.finish()
    assert job.launcher.stdout.split() == ["2755", "2755", "755", "644"]
