import threading

import pytest

from tests.output.support import MemoryStore
from tideover.output.directory import OutputDirectory


@pytest.fixture
def directory(tmp_path):
    return OutputDirectory(tmp_path / "rank")


@pytest.fixture
def store():
    return MemoryStore()


@pytest.fixture
def staging_directory(tmp_path):
    return tmp_path / "staging"


@pytest.fixture(autouse=True)
def hide_earlier_threads(monkeypatch):
    """A thread that an earlier test has left in this process would count as a program's writer."""
    list_threads = threading.enumerate
    earlier_threads = set(list_threads()) - {threading.current_thread(), threading.main_thread()}
    monkeypatch.setattr(
        threading,
        "enumerate",
        lambda: [item for item in list_threads() if item not in earlier_threads],
    )
