"""The package installs outside the checkout, and its demo runs there."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.packaging

REPOSITORY = Path(__file__).resolve().parents[2]


def run_command(directory, *arguments):
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    result = subprocess.run(
        arguments, cwd=directory, env=environment, capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_and_run_demo(directory, requirement):
    python = directory / "environment" / "bin" / "python"
    run_command(directory, "uv", "venv", "--python", sys.executable, "environment")
    run_command(directory, "uv", "pip", "install", "--python", python, requirement)
    location = run_command(directory, python, "-c", "import tideover; print(tideover.__file__)")
    assert location.startswith(str(directory))
    assert "bit-identical" in run_command(directory, python.with_name("tideover"), "demo")


def test_wheel(tmp_path):
    run_command(tmp_path, "uv", "build", "--wheel", "--out-dir", tmp_path / "dist", REPOSITORY)
    (wheel,) = tmp_path.glob("dist/*.whl")
    install_and_run_demo(tmp_path, wheel)


def test_git_url(tmp_path):
    install_and_run_demo(tmp_path, f"git+{REPOSITORY.as_uri()}")
