import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.launcher.fake_cluster import create_member, create_settings
from tideover.admin.client import JobClient
from tideover.admin.metrics import JobCollector
from tideover.admin.operations import resolve_node_id
from tideover.agent.startup.cpu_features import probe_cpu_features
from tideover.agent.startup.program import Program
from tideover.agent.startup.registration import describe_job, register_job
from tideover.cli.demo import StencilResult, find_differences
from tideover.cli.status import format_status
from tideover.errors import ConfigurationError
from tideover.launcher.job_lock import lock_job
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store


def create_finished_job(name):
    store = open_store("tideover-store", name, create=True)
    arguments, cpu_features = (os.path.abspath("model.py"),), probe_cpu_features("native")
    program = Program(target=sys.executable, arguments=arguments, launch_directory=os.getcwd())
    node = replace(create_settings().node, program=program, cpu_features=cpu_features)
    register_job(store, describe_job(node))
    log = CommitLog(store)
    log.append(log.read_tail().with_outcome(Outcome("finished")))
    return store


def test_finished_job_is_not_run_again(run_command):
    create_finished_job("model")
    result = run_command("run", "--summary", "summary.json", "model.py")
    assert (result.returncode, result.stdout) == (0, "")
    assert "already finished" in result.stderr
    assert json.loads(Path("summary.json").read_text())["state"] == "finished"


def test_second_launcher_is_refused_before_fresh_deletes(run_command):
    store = create_finished_job("model")
    keys = store.list_keys("")
    with lock_job("tideover-store", "model"):
        result = run_command("run", "--fresh", "--store", "./tideover-store/", "model.py")
    assert result.returncode == 1
    assert "already running" in result.stderr
    assert "Traceback" not in result.stderr
    assert store.list_keys("") == keys


def test_launch_directory_that_the_sandbox_replaces_is_refused(run_command, monkeypatch, tmp_path):
    monkeypatch.chdir("/dev/shm")
    result = run_command("run", "--store", str(tmp_path / "store"), "-n", "1", "true")
    assert result.returncode == 1
    assert "/dev/shm cannot be the launch directory" in result.stderr


def test_status_finds_the_only_job(run_command):
    assert "holds no job" in run_command("status").stderr
    create_finished_job("first")
    assert json.loads(run_command("status", "--json").stdout)["state"] == "finished"
    create_finished_job("second")
    assert "one of: first, second" in run_command("status").stderr


def test_agent_without_a_token_says_how_to_create_one(run_command):
    result = run_command("agent", "--listen", "127.0.0.1:0", "model.py")
    assert result.returncode == 1
    assert "token_hex" in result.stderr


def test_command_line_does_not_import_the_runtime():
    code = "import sys, tideover.cli.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"aiohttp", "numba", "obstore", "tideover.launcher.launcher"} & set(modules)


def test_status_table_lists_ranks_and_roles():
    nodes = (
        create_member(
            0, (0, 1, 2, 6), replica_nodes=("node-1",), is_in_store=True, state_bytes=2000
        ),
        create_member(1, incoming_ranks=(6,), seconds_to_deadline=90),
    )
    lines = format_status("[job]", JobStatus(state="running", nodes=nodes)).splitlines()
    assert [" ".join(line.split()) for line in (lines[0], *lines[-2:])] == [
        "Job [job]",
        "node-0 100 domain 0-2,6 2 kB - - node-1,store coordinator",
        "node-1 101 domain spare - - - - receiving ranks 6, reclaimed in 1m 30s",
    ]


def test_node_prefix_must_be_unique_and_not_end_inside_a_number():
    node_ids = ["host3-1a", "host30-2b", "host40-3c"]
    assert resolve_node_id("host3", node_ids) == "host3-1a"
    assert resolve_node_id("host30-2b", node_ids) == "host30-2b"
    with pytest.raises(ConfigurationError, match="several nodes; candidates: host3-1a, host30-2b"):
        resolve_node_id("host", node_ids)
    with pytest.raises(ConfigurationError, match=r"no node 'host4'; candidates: host40-3c$"):
        resolve_node_id("host4", node_ids)


@pytest.mark.usefixtures("run_command")
def test_sudden_loss_counter_is_live_and_never_decreases(monkeypatch):
    client = JobClient(create_finished_job("model"), None)
    collector = JobCollector("model", client)
    statuses = iter([JobStatus(state="recovering", sudden_loss_count=1), None])
    monkeypatch.setattr(client, "query_status", lambda _: next(statuses))
    for _ in range(2):
        samples = {item.name: item.samples[0].value for item in collector.collect()}
        assert samples["tideover_sudden_losses"] == 1


def test_demo_reports_every_difference():
    expected = StencilResult("1", {"same": b"x", "changed": b"x", "lost": b"x"})
    actual = StencilResult("2", {"same": b"x", "changed": b"y", "new": b"x"})
    assert find_differences(expected, expected) == []
    assert find_differences(expected, actual) == [
        "the digest is 2, expected 1",
        "changed has different contents",
        "lost is missing",
        "new is unexpected",
    ]


def test_notice_at_the_first_slow_import_gives_exit_code_75(monkeypatch):
    Path("agent.py").write_text(
        "import os, signal, sys\n"
        "def send_notice(event, arguments):\n"
        "    if event == 'import' and arguments[0] in ('numpy', 'typer'):\n"
        "        os.kill(os.getpid(), signal.SIGTERM)\n"
        "sys.addaudithook(send_notice)\n"
        "from tideover.__main__ import main\n"
        "main()\n"
    )
    monkeypatch.setenv("TIDEOVER_TOKEN", "a-token-of-a-valid-length")
    command = [sys.executable, "agent.py", "agent", "--listen", "127.0.0.1:0", "model.py"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 75, result.stderr
    assert not Path("tideover-store").exists()
