import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tideover.errors import ConfigurationError
from tideover.support.job_token import get_default_token_file, load_or_create_token, load_token


def test_precedence(tmp_path, monkeypatch):
    assert load_token(None) is None
    default_token = load_or_create_token(None)
    assert load_token(None) == default_token
    token_file = tmp_path / "token"
    token_file.touch(0o600)
    token_file.write_text("  from-file\n")
    assert load_token(token_file) == load_or_create_token(token_file) == "from-file"
    monkeypatch.setenv("TIDEOVER_TOKEN", " from-variable\n")
    assert load_token(token_file) == load_or_create_token(None) == "from-variable"


def test_concurrent_callers_create_one_private_token(tmp_path):
    barrier = threading.Barrier(8)

    def create_token(_):
        barrier.wait()
        return load_or_create_token(None)

    with ThreadPoolExecutor(8) as executor:
        (token,) = set(executor.map(create_token, range(8)))
    path = get_default_token_file()
    assert path == tmp_path / "state/tideover/token"
    assert path.read_text().strip() == token
    assert path.stat().st_mode & 0o777 == 0o600
    assert list(path.parent.iterdir()) == [path]


@pytest.mark.parametrize(
    ("content", "mode", "message"),
    [(b"token", 0o640, "chmod 600"), (b" \n", 0o600, "is empty"), (b"\xff", 0o600, "cannot read")],
)
def test_invalid_file_is_refused_and_kept(tmp_path, content, mode, message):
    path = tmp_path / "token"
    path.write_bytes(content)
    path.chmod(mode)
    for load in [load_token, load_or_create_token]:
        with pytest.raises(ConfigurationError, match=message):
            load(path)
    assert path.read_bytes() == content


def test_byte_order_mark_and_line_ending_are_not_part_of_the_token(tmp_path):
    path = tmp_path / "token"
    path.write_bytes(b"\xef\xbb\xbfsecret\r\n")
    path.chmod(0o600)
    assert load_token(path) == "secret"


def test_missing_explicit_file_is_an_error(tmp_path):
    with pytest.raises(ConfigurationError, match="does not exist"):
        load_token(tmp_path / "missing")
