import pytest

from tests.compatibility.released_job import ReleasedJob


@pytest.fixture
def released(kernel_support, job):
    return ReleasedJob(job)
