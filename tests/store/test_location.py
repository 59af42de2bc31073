import subprocess
import sys

import pytest

from tideover.errors import ConfigurationError, StoreError
from tideover.store.location import open_store, resolve_location


def test_directory_is_created_only_on_request(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    store = open_store("a/store", "job")
    with pytest.raises(StoreError, match="does not exist"):
        store.get("key")
    assert list(tmp_path.iterdir()) == []
    open_store("a/store", "job", create=True)
    monkeypatch.chdir("/")
    store.put("key", b"1")
    assert (tmp_path / "a/store/job/key").read_bytes() == b"1"


def test_directory_with_a_colon_is_not_taken_for_a_url(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert resolve_location("run-10:30") == str(tmp_path / "run-10:30")
    assert resolve_location("s3://bucket/a") == "s3://bucket/a"


@pytest.mark.parametrize("job_name", ["", ".", "..", "a/b", "a b", "-a", "a\n", "a" * 129])
def test_invalid_job_name(tmp_path, job_name):
    with pytest.raises(ConfigurationError, match="invalid job name"):
        open_store(str(tmp_path), job_name, create=True)


@pytest.mark.parametrize(
    "location",
    [
        "",
        "gs://bucket",
        "s3://",
        "s3:/bucket",
        "s3://Bucket",
        "s3://bucket/a/../b",
        "http://",
        "http://127.0.0.1:port",
        "http://127.0.0.1:70000",
        "http://127.0.0.1:9000/path",
    ],
)
def test_invalid_location(location):
    with pytest.raises(ConfigurationError, match="invalid store location") as error:
        open_store(location, "job", "token")
    assert repr(location) in str(error.value)


def test_file_server_needs_a_token_outside_the_url():
    with pytest.raises(ConfigurationError, match="TIDEOVER_TOKEN"):
        open_store("http://127.0.0.1:9000", "job")
    with pytest.raises(ConfigurationError, match="must not hold credentials") as error:
        open_store("http://user:secret@127.0.0.1:9000", "job", "token")
    assert "secret" not in str(error.value)


def test_directory_store_imports_no_network_library(tmp_path):
    script = (
        "import sys; from tideover.store.location import open_store; open_store('.', 'job');"
        "print({'aiohttp', 'obstore'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path) == b"set()\n"
