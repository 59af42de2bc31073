import contextlib

import pytest

from tests.supervisor.harness import SandboxJob


@pytest.fixture
def sandbox_job(kernel_support, job, tmp_path_factory):
    instance = SandboxJob(job, tmp_path_factory.mktemp("reference"))
    with contextlib.closing(instance.gates):
        yield instance
