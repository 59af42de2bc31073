import os
import subprocess
import sys

import pytest


@pytest.fixture(autouse=True)
def isolate_environment(tmp_path, monkeypatch):
    for name in list(os.environ):
        if name.startswith("TIDEOVER_"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    (tmp_path / "model.py").write_text("import tideover\n")


@pytest.fixture
def run_command():
    def run(*arguments):
        command = [sys.executable, "-m", "tideover", *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    return run
