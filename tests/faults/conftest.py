import contextlib

import pytest

from tests.harness.workload import FaultDriver


@pytest.fixture
def job(kernel_support, tmp_path, tmp_path_factory):
    with contextlib.closing(FaultDriver(tmp_path, tmp_path_factory.mktemp("root"))) as driver:
        yield driver
    driver.print_logs()
