import contextlib

import pytest

from tests.filesystem.harness import Job
from tests.harness.driver import JobDriver
from tests.harness.sandbox_job import SandboxJob


@pytest.fixture
def is_old_kernel():
    return False


@pytest.fixture
def job(kernel_support, tmp_path, is_old_kernel):
    """Three groups. The launch directory is below a private directory, and has some inputs."""
    job = Job(tmp_path.resolve(), 3, is_old_kernel=is_old_kernel)
    for name in (
        "input",
        "inputs/forcing",
        "store/record",
        ".venv/module.py",
        "../../outside/file",
    ):
        path = job.launch_directory / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"host" * 2048)
    (job.directory / "home").mkdir()
    with job:
        yield job


@pytest.fixture
def sandbox_job(kernel_support, tmp_path, job_root):
    with contextlib.closing(JobDriver(tmp_path, job_root)) as driver:
        yield SandboxJob(driver)
    driver.print_logs()
