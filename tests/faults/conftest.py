import pytest

from tests.faults.driver import FaultDriver


@pytest.fixture
def job(tmp_path):
    driver = FaultDriver(tmp_path)
    yield driver
    driver.close()
    for command in driver.commands:
        print(command.process.args, command.stderr, sep="\n")
