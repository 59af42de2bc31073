"""`--notify-command`, and what `status` says about a job that does not advance."""

import json
import shlex
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until
from tests.launcher.fake_cluster import create_settings
from tideover.admin.client import JobClient
from tideover.agent import notifications
from tideover.agent.progress import ProgressClock
from tideover.cli.resume_command import format_resume_command
from tideover.cli.status import format_status
from tideover.errors import StoreError
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus
from tideover.store import heartbeats
from tideover.store.location import open_store

RECORDING_COMMAND = (
    sys.executable,
    "-c",
    "import json, os; print(json.dumps([os.environ.get('TIDEOVER_' + name) for name in "
    "('EVENT', 'EVENT_MESSAGE', 'TOKEN')]), file=open('notifications', 'a'))",
)
NOTIFY = ["--notify-command", shlex.join(RECORDING_COMMAND)]


def read_notifications(directory=Path()):
    path = directory / "notifications"
    return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []


def list_kinds(directory=Path()):
    return [kind for kind, _, _ in read_notifications(directory)]


@pytest.fixture
def create_notifier(tmp_path, monkeypatch):
    """Each notifier stands for another node of a job with two."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TIDEOVER_TOKEN", "secret")
    settings = create_settings().node
    parameters = replace(settings.parameters, group_count=2)
    settings = replace(settings, parameters=parameters, notify_command=RECORDING_COMMAND)
    return lambda store=None: notifications.Notifier(
        settings, store or open_store("store", "job", create=True), "id"
    )


def create_status(node_count=2, state="running", **fields):
    return JobStatus(state=state, nodes=(None,) * node_count, **fields)


def test_stall_is_reported_once_across_coordinators(create_notifier):
    first, second = create_notifier(), create_notifier()
    first.check_status(create_status(seconds_without_progress=599), 0)
    first.check_status(create_status(seconds_without_progress=2000, step_seconds=1000), 0)
    assert list_kinds() == []
    for notifier in (first, first, second):
        notifier.check_status(create_status(seconds_without_progress=600), 0)
    assert list_kinds() == ["stalled"]
    second.check_status(create_status(committed_step=9, seconds_at_risk=1201), 0)
    assert list_kinds() == ["stalled", "stalled"]


def test_long_recomputation_is_one_event_that_names_the_rollback(create_notifier):
    notifier, clock = create_notifier(), ProgressClock()
    for step, now in [(788, 0), (485, 700), (650, 1200), (789, 1600)]:
        status = clock.annotate_status(create_status(step=step, committed_step=step), now)
        notifier.check_status(status, now)
    ((_, message, _),) = read_notifications()
    assert "after a rollback it repeats the steps up to 788" in message


def test_each_shortage_is_reported_once(create_notifier):
    first, second = create_notifier(), create_notifier()
    shortage = create_status(1, "paused", seconds_without_progress=900)
    for notifier, now in [(first, 0), (first, 599)]:
        notifier.check_status(shortage, now)
    assert list_kinds() == []
    for notifier, now in [(first, 600), (first, 700), (second, 800), (second, 1400)]:
        notifier.check_status(shortage, now)
    assert list_kinds() == ["waiting"]
    for status, now in [(create_status(), 1500), (shortage, 1600), (shortage, 2200)]:
        second.check_status(status, now)
    assert list_kinds() == ["waiting", "waiting"]


def test_no_stalled_event_after_capacity_returns(create_notifier):
    notifier = create_notifier()
    for node_count, now in [(1, 0), (1, 900), (2, 910)]:
        notifier.check_status(
            create_status(node_count, "recovering", seconds_without_progress=now), now
        )
    assert list_kinds() == ["waiting"]
    notifier.check_status(create_status(2, "recovering", seconds_without_progress=1500), 1500)
    assert list_kinds() == ["waiting", "stalled"]


def test_stall_during_a_store_outage_is_reported_once(create_notifier, monkeypatch):
    def fail(*_):
        raise StoreError("unreachable")

    store = open_store("store", "job", create=True)
    first, stall = create_notifier(store), create_status(seconds_without_progress=600)
    with monkeypatch.context() as outage:
        outage.setattr(store, "get_size", fail)
        first.check_status(stall, 0)
        first.check_status(stall, 1)
        assert list_kinds() == ["stalled"]
    first.check_status(stall, 2)
    create_notifier().check_status(stall, 3)
    assert list_kinds() == ["stalled"]


def test_claim_of_a_lost_node_expires_and_the_message_stays_text(create_notifier, monkeypatch):
    monkeypatch.setattr(notifications, "CLAIM_TIMEOUT_SECONDS", 0)
    open_store("store", "job", create=True).create("notifications/id/0-failed/0", b"lost")
    text = "$(touch injected); `touch injected` '\"\n"
    for _ in range(2):
        create_notifier().notify_outcome(Outcome("failed", text + "\0" + "x" * 200_000 + "cause"))
    ((kind, message, token),) = read_notifications()
    assert (kind, token) == ("failed", None)
    assert text in message and message.endswith("xcause")
    assert not Path("injected").exists()


@pytest.mark.xfail(strict=True, reason="KB-30: the command and its record are not atomic")
@pytest.mark.parametrize("failing_method", ["put", "create"], ids=["twice", "never"])
def test_outcome_is_notified_once_if_a_node_loses_the_store(
    create_notifier, monkeypatch, failing_method
):
    """Either the first node cannot record that it has run the command, or none can claim it."""

    def raise_store_error(*_):
        raise StoreError("unreachable")

    monkeypatch.setattr(notifications, "CLAIM_TIMEOUT_SECONDS", 0)
    store = open_store("store", "job", create=True)
    monkeypatch.setattr(store, failing_method, raise_store_error)
    for _ in range(2):
        create_notifier(store).notify_outcome(Outcome("failed", "cause"))
    assert list_kinds() == ["failed"]


@pytest.mark.parametrize("has_declared_steps", [False, True])
def test_status_allows_for_a_program_without_collectives_of_all_ranks(has_declared_steps):
    status = JobStatus(
        state="running", has_declared_steps=has_declared_steps, seconds_without_progress=40
    )
    text = format_status("job", status)
    assert "a rank is slow or hung" in text
    assert ("computes without communication" in text) != has_declared_steps


def test_recomputed_steps_are_no_progress():
    clock = ProgressClock()
    for step, now in [(50, 0), (30, 10), (50, 40)]:
        status = clock.annotate_status(JobStatus(state="recovering", step=step), now)
    expected = "Not advancing: no new step for 40s: the ranks are being restored"
    assert expected in format_status("job", status)
    assert "Not advancing" not in format_status(
        "job", clock.annotate_status(replace(status, step=51), 41)
    )


@pytest.mark.parametrize(
    ("line", "run_id", "expected"),
    [
        ("run --fresh --nodes 2 'a b.py' --fresh", None, "run --nodes 2 'a b.py' --fresh"),
        ("agent --run-id a9 a.py --run-id", "a9", "agent --run-id a10 a.py --run-id"),
        ("agent --run-id=a a.py 1", "a", "agent --run-id a-2 a.py 1"),
        ("run --notify-command 'curl secret' a.py 1", None, "run --notify-command COMMAND a.py 1"),
    ],
)
def test_resume_command_never_discards_the_job(monkeypatch, line, run_id, expected):
    monkeypatch.setattr(sys, "argv", ["tideover", *shlex.split(line)])
    monkeypatch.setenv("TIDEOVER_TOKEN", "secret")
    command = format_resume_command(2, run_id)
    assert command.endswith(f" tideover {expected}") and "secret" not in command


def test_agents_report_a_wait_and_the_finish_and_status_shows_the_resume(job, monkeypatch):
    options = ["--nodes", 2, "--run-id", 1, "--failure-timeout", "3s", *NOTIFY]
    agents = [job.start_agent(*options, "--notify-delay", "0.2s", gated.VARIED_MODEL)]
    wait_until(lambda: list_kinds(job.directory), "a notification")
    assert "it has 1 of 2 nodes" in read_notifications(job.directory)[0][1]
    wait_until(lambda: heartbeats.read_status(job.store), "a stored status")

    # A command in another network times out, and reads what the coordinator has written.
    def time_out(*_):
        raise TimeoutError

    client = JobClient(job.store, "token")
    monkeypatch.setattr(client, "call_node", time_out)
    assert client.read_status().state == "starting"
    with monkeypatch.context() as later:
        later.setattr(time, "time", lambda: 1e12)
        assert "If no node is left, to resume it" in format_status("job", client.read_status())

    job.run_command("stop")
    assert agents.pop().wait() == 75
    *_, advice, command = job.run_command("status").splitlines()
    assert advice.endswith("and your --notify-command:")
    directory, words = shlex.split(command)[1], shlex.split(command)[4:]
    assert directory == str(job.directory) and words[:3] == ["agent", "--run-id", "2"]
    words[words.index("COMMAND")] = NOTIFY[1]
    words[words.index("0.2s")] = "1h"
    words[words.index("3s")] = gated.LONG_FAILURE_TIMEOUT[1]
    gated.open_gate(job)
    agents = [job.start_tideover(*words) for _ in range(2)]
    assert [agent.wait() for agent in agents] == [0, 0]
    assert list_kinds(job.directory) == ["waiting", "finished"]

    job.run_command("report", "--spot-price", "2.5", "--output", "report.html")
    page = (job.directory / "report.html").read_text()
    assert "node-hours</td><td>$2.5</td>" in page and "GiB-months</td><td>$0.023</td>" in page


def test_run_reports_a_failure(job):
    (job.directory / "model.py").write_text("raise ValueError('no forcing')")
    assert job.start("--nodes", 1, *NOTIFY, "model.py").wait() == 1
    ((kind, message, _),) = read_notifications(job.directory)
    assert kind == "failed" and "no forcing" in message
