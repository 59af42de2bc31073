import pytest

from tests.end_to_end.harness import JobDriver


@pytest.fixture
def job(tmp_path):
    driver = JobDriver(tmp_path)
    yield driver
    driver.close()
    for command in driver.commands:
        print(command.process.args, command.stderr, sep="\n")
