import pytest

from tests.faults.driver import FaultDriver


@pytest.fixture
def job(tmp_path, monkeypatch):
    # Starting BLAS threads would take much of each command's CPU time.
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    driver = FaultDriver(tmp_path)
    yield driver
    driver.close()
    for command in driver.commands:
        print(command.process.args, command.stderr, sep="\n")
