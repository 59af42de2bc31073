import os

import pytest

from tests.store.minio import run_minio
from tests.store.servers import ServerThread


@pytest.fixture(autouse=True)
def isolate_environment(monkeypatch, tmp_path):
    for name in list(os.environ):
        if name.startswith(("AWS_", "TIDEOVER_")):
            monkeypatch.delenv(name)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture(scope="session")
def shared_minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def minio(shared_minio, monkeypatch):
    shared_minio.set_variables(monkeypatch)
    return shared_minio


@pytest.fixture
def file_server(tmp_path):
    with ServerThread(tmp_path / "served") as server_thread:
        yield server_thread
