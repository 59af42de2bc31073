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
