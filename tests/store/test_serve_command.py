import signal
import subprocess
import sys

import pytest
from typer.testing import CliRunner

from tideover.cli.store import app
from tideover.errors import ConfigurationError
from tideover.store.location import open_store
from tideover.support.job_token import get_default_token_file, load_token


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_same_user_connects_without_setup(tmp_path, signal_number):
    command = [sys.executable, "-c", "from tideover.cli.store import app; app()", "serve"]
    command += [tmp_path / "served", "--bandwidth", "100MB/s", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            url = process.stdout.readline().strip()
            open_store(url, "job", load_token(None), create=True).put("a", b"1")
        finally:
            process.send_signal(signal_number)
        _, messages = process.communicate()
    assert process.returncode == 0
    assert (tmp_path / "served/job/a").read_bytes() == b"1"
    assert str(get_default_token_file()) in messages
    assert load_token(None) not in messages


@pytest.mark.parametrize(
    ("option", "value"),
    [("--listen", "9000"), ("--listen", "127.0.0.1:70000"), ("--bandwidth", "100MB")],
)
def test_invalid_option_is_named(tmp_path, option, value):
    with pytest.raises(ConfigurationError, match=value):
        CliRunner().invoke(app, ["serve", str(tmp_path), option, value], catch_exceptions=False)
