import pytest

from tests.faults.driver import FaultDriver


@pytest.fixture
def job(tmp_path, tmp_path_factory, monkeypatch):
    # Compiling modules and starting BLAS threads would take most of each command's CPU time.
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    monkeypatch.setenv("PYTHONPYCACHEPREFIX", str(tmp_path_factory.getbasetemp() / "bytecode"))
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    driver = FaultDriver(tmp_path)
    yield driver
    driver.close()
    for command in driver.commands:
        print(command.process.args, command.stderr, sep="\n")
