import contextlib

import pytest

from tests.faults.driver import FaultDriver


@pytest.fixture
def job(tmp_path):
    with contextlib.closing(FaultDriver(tmp_path)) as driver:
        yield driver
    driver.print_errors()
