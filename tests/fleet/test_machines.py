"""Containers, small or memory-backed file systems and old kernels."""

import signal
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from tests.harness.commands import TIMEOUT_SECONDS, wait_until
from tests.launcher.fake_cluster import create_settings
from tideover.agent.cache import capacity
from tideover.agent.startup import file_systems

NAMESPACES = [
    "unshare",
    "--map-root-user",
    "--mount",
    "--pid",
    "--fork",
    "--mount-proc",
    "--kill-child",
]


@pytest.fixture
def start_in_container(job, kernel_support):
    """The mounts are private, and the command is process 1."""
    processes = []

    def start(setup, *arguments):
        command = ["sh", "-ec", f'{setup}; exec "$@"', "sh", sys.executable, "-m", "tideover"]
        processes.append(
            subprocess.Popen(
                [*NAMESPACES, *command, *map(str, arguments)],
                cwd=job.directory,
                env=job.environment,
                stderr=subprocess.PIPE,
                text=True,
            )
        )
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()
        process.stderr.close()


def test_process_1_reaps_orphans_and_forwards_a_notice(job, start_in_container):
    (job.directory / "model.py").touch()
    # The loop ends when the test says so, long after its parent.
    orphan = "(until [ -e release ]; do sleep 0.05; done &)"
    options = ["--listen", "127.0.0.1:0", "model.py"]
    container = start_in_container(orphan, "agent", *options)
    assert "is new" in container.stderr.readline()
    (init,) = psutil.Process(container.pid).children()
    assert len(init.children()) == 2
    (job.directory / "release").touch()
    wait_until(lambda: len(init.children()) == 1, "the orphan's removal")
    init.send_signal(signal.SIGTERM)
    assert any("received a notice" in line for line in container.stderr)
    init.send_signal(signal.SIGINT)  # The job's only node would stay until its deadline.
    assert container.wait(TIMEOUT_SECONDS) == 75


def test_job_needs_no_more_than_a_container_s_shared_memory(start_in_container):
    container = start_in_container("mount -t tmpfs -o size=64m shm /dev/shm", "run", "-n16", "true")
    assert "finished" in container.communicate()[1]
    assert container.returncode == 0


def test_tmp_in_memory_is_not_the_work_directory(monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", "/tmp")
    for file_system, expected in [("xfs", "/tmp"), ("tmpfs", "/var/tmp")]:
        mounts = [SimpleNamespace(mountpoint="/tmp", fstype=file_system)]
        monkeypatch.setattr(psutil, "disk_partitions", lambda all, mounts=mounts: mounts)
        assert file_systems.select_work_directory() == expected


def test_spill_directory_in_memory_is_not_counted_as_disk():
    settings = replace(create_settings().node, cache_memory_bytes=1000)
    pool = SimpleNamespace(memory_budget_bytes=1000, spill_directory="/dev/shm")
    context = SimpleNamespace(settings=settings, cache=SimpleNamespace(pool=pool))
    assert capacity.measure_disk_budget(context) == 0
