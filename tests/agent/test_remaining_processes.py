"""When the exit of a rank that has left a process behind is reported."""

import itertools
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.harness.commands import poll_until
from tideover.agent.ranks import remaining_processes
from tideover.output import background_writers


@pytest.mark.parametrize("kind", ["idle", "computes", "runs in the directory", "names it"])
def test_process_is_awaited_up_to_a_limit_unless_it_is_idle(tmp_path, monkeypatch, kind):
    cpu_seconds = itertools.count(step=kind == "computes")
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(background_writers, "measure_cpu_seconds", lambda _: next(cpu_seconds))
    specification = SimpleNamespace(rank=0, output_directory=str(tmp_path))
    remaining = remaining_processes.RemainingProcesses(specification, set())
    name = str(tmp_path) if kind == "names it" else "sleep"
    directory = tmp_path if kind == "runs in the directory" else None
    with subprocess.Popen([name, "600"], executable="sleep", cwd=directory) as process:
        try:
            poll_until(lambda: "sleep" in Path(f"/proc/{process.pid}/wchan").read_text())
            assert remaining.get_exit_code() is None
            assert remaining.get_exit_code() == (0 if kind == "idle" else None)
            monkeypatch.setattr(remaining_processes, "MAX_WAIT_SECONDS", 0)
            assert remaining.get_exit_code() == (kind != "idle")
        finally:
            process.kill()
    assert remaining.get_exit_code() == 0
