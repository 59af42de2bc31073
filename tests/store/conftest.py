import os

import pytest

from tests.store.servers import ServerThread


@pytest.fixture(autouse=True)
def isolate_environment(monkeypatch, tmp_path):
    for name in list(os.environ):
        if name.startswith("AWS_") or name == "TIDEOVER_TOKEN":
            monkeypatch.delenv(name)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture
def file_server(tmp_path):
    with ServerThread(tmp_path / "served") as server_thread:
        yield server_thread
