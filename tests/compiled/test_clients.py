"""The clients are small, and harmless without tideover."""

import re
import sys

import pytest

from tests.compiled import builds
from tideover import client


@pytest.mark.parametrize("model", [builds.C_MODEL, builds.FORTRAN_MODEL], ids=["c", "fortran"])
def test_client_adds_at_most_15_lines(model):
    blocks = re.findall(
        r"^#ifdef WITH_TIDEOVER\n(.*?)^#endif", model.source.read_text(), re.M | re.S
    )

    assert 0 < "".join(blocks).count("\n") <= 15


def test_c_client_does_nothing_under_mpiexec(job):
    model = builds.C_MODEL
    command = [model.build(job.directory, has_client=True)[-1], 9, 3]

    files, _ = builds.run_reference(job, model.programs, 1, command, {"velocity": "0.3"})

    assert files.keys() == {"history.0", "restart.0001000000.0"}


def test_python_client_does_nothing_without_a_driver():
    assert client.get_restart_directory() is None
    assert client.begin_checkpoint(1, is_last=True) is None


def test_job_finishes_if_the_library_shuts_its_pmi_socket_down(job):
    (job.directory / "model.py").write_text(
        "import os, socket\n"
        "from tideover import client\n"
        "client.get_restart_directory()\n"
        "log = open(client.begin_checkpoint(0, True) / 'unflushed', 'w')\n"
        "log.write('state')\n"
        "client.end_checkpoint()\n"
        "print(os.path.getsize(log.name))\n"
        "socket.socket(fileno=int(os.environ['PMI_FD'])).shutdown(socket.SHUT_RDWR)\n"
    )

    launcher = job.start("--nodes", 1, "--spares", 0, "--exec", sys.executable, "model.py")

    assert (launcher.wait(), launcher.stdout) == (0, "5\n")


def test_finished_job_can_be_cleaned(job):
    (job.directory / "model.py").write_text(
        "from pathlib import Path\n"
        "from tideover import client\n"
        "client.get_restart_directory()\n"
        "Path('history').write_bytes(bytes(range(256)) * 8192)\n"
        "(client.begin_checkpoint(1, True) / 'restart').write_bytes(bytes([255]) * 1000)\n"
        "client.end_checkpoint()\n"
    )
    assert job.start("--nodes", 1, "--spares", 0, "--exec", sys.executable, "model.py").wait() == 0
    assert job.store.list_keys("chunks")

    job.run_command("clean")

    assert not job.store.list_keys("chunks")
    assert job.store.get("output/history") == bytes(range(256)) * 8192


def test_shared_directory_of_a_discarded_job_is_removed_and_not_reused(job):
    (job.directory / "model.py").write_text(
        "import os\n"
        "from tideover import client\n"
        "print(os.listdir())\n"
        "open('stale', 'w').close()\n"
        "client.begin_checkpoint(1, True)  # Fails the job: the restart was not requested.\n"
    )
    shared_directory = job.directory / "shared"
    (shared_directory / "other").mkdir(parents=True)
    arguments = ["--nodes", 1, "--spares", 0, "--shared-directory", shared_directory]
    arguments += ["--exec", sys.executable, "model.py"]
    assert job.start(*arguments).wait() == 1
    (first_path,) = shared_directory.glob("tideover-*/*/stale")

    launcher = job.start("--fresh", *arguments)

    assert (launcher.wait(), launcher.stdout) == (1, "[]\n")
    (second_path,) = shared_directory.glob("tideover-*/*/stale")
    assert second_path != first_path

    job.run_command("clean", "--delete-job")

    assert list(shared_directory.iterdir()) == [shared_directory / "other"]
