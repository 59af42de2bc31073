import contextlib

import pytest

from tests.harness.workload import FaultDriver


def pytest_itemcollected(item):
    """Several waits of one test may each take minutes on a busy machine."""
    item.add_marker(pytest.mark.timeout(900))


@pytest.fixture
def job(kernel_support, tmp_path, job_root):
    with contextlib.closing(FaultDriver(tmp_path, job_root)) as driver:
        yield driver
    driver.print_logs()
