"""Real agents with a notice source, with provisioning commands, and after the end of their run."""

import os
import signal
import time

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until
from tideover.protocol import history

OPTIONS = ["--nodes", 2, *gated.LONG_FAILURE_TIMEOUT, *gated.FREQUENT_CHECKPOINTS]
RECORDING_COMMAND = """sh -c 'touch "$0/$TIDEOVER_NODE_ID"' """


def test_provisioned_fleet_survives_a_notice_and_is_released(job, start_metadata_server):
    """The test is the cloud: it starts an agent for each request."""
    requested, released = job.directory / "requested", job.directory / "released"
    requested.mkdir()
    released.mkdir()
    agents, servers = {}, {}

    def start_machine(name):
        servers[name] = start_metadata_server(zone=name)
        agents[name] = job.start_command(
            "agent",
            *("--listen", "127.0.0.1:0", "--node-id", name, "--spares", 0),
            *("--notice-source", "azure", "--metadata-url", servers[name].url),
            *("--request-command", RECORDING_COMMAND + "requested"),
            *("--release-command", RECORDING_COMMAND + "released"),
            *OPTIONS,
            gated.VARIED_MODEL,
        )
        return agents[name]

    def start_requested_machine():
        (name,) = wait_until(lambda: set(os.listdir(requested)) - set(agents), "a request")
        start_machine(name)

    start_machine("first")
    start_requested_machine()
    status = gated.wait_for_progress(job, spare_count=0)
    assert {node.failure_domain for node in status.nodes} == {
        f"region/{name}/large" for name in agents
    }
    # The successor of this coordinator must request the replacement, and nothing else.
    coordinator = next(node for node in status.nodes if node.is_coordinator)
    servers["first"].deadline = time.time() + 1000
    start_requested_machine()
    assert agents["first"].wait() == 75
    gated.wait_for_progress(job, coordinator, spare_count=0)
    gated.open_gate(job)

    assert [agent.wait() for agent in agents.values()] == [75, 0, 0]
    assert set(os.listdir(requested)) == set(os.listdir(released)) == set(agents) - {"first"}
    assert start_machine("late").wait() == 0
    job.check_history()
    gated.assert_no_step_repeated(job, 2)


def test_signal_after_the_deadline_of_a_source_starts_no_new_notice(job, start_metadata_server):
    server = start_metadata_server()
    server.deadline = time.time() - 1
    source = ["--notice-source", "aws", "--metadata-url", server.url]
    agent = job.start_agent(*source, *OPTIONS, gated.VARIED_MODEL)
    wait_until(lambda: "received a notice" in agent.stderr, "the source's notice")
    agent.process.send_signal(signal.SIGTERM)
    wait_until(lambda: len(job.read_events(history.NoticeReceived)) == 2, "the signal's notice")
    assert [entry.notice_seconds for entry in job.read_events(history.NoticeReceived)] == [0, 0]


def test_only_a_new_run_id_resumes_a_stopped_job(job):
    def start_agent(run_id):
        # A rehearsal of a live takeover would repeat steps on the spare.
        options = ["--run-id", run_id, *OPTIONS, "--nodes", 1, "--takeover", "copy"]
        return job.start_agent(*options, gated.VARIED_MODEL)

    agent = start_agent("a")
    gated.wait_for_progress(job, spare_count=0)
    agent.process.send_signal(signal.SIGINT)
    assert agent.wait() == 75
    assert f"starts: the job 'job' in {job.store_path} is new" in agent.stderr
    assert "exits: the job stopped" in agent.stderr
    late = start_agent("a")
    assert late.wait() == 3
    assert "new --run-id" in late.stderr
    agent = start_agent("b")
    job.wait_for_status(lambda status: status.state == "running")
    spare = start_agent("a")  # An old id joins a run that is in progress.
    job.wait_for_status(lambda status: len(status.nodes) == 2)
    gated.open_gate(job)
    assert agent.wait() == spare.wait() == 0
    assert f"{job.store_path} resumes from step" in agent.stderr
    assert "resumed from step" in agent.stderr
    assert "is running at committed step" in spare.stderr
    assert f"exits: the job has finished, and its output is in {job.output_path}/" in spare.stderr
    job.check_history()
    gated.assert_no_step_repeated(job, 1)


def test_status_and_logs_say_why_a_job_does_not_start(job):
    commands = ["--request-command", "false", "--release-command", "true"]
    job.start_agent(*commands, "--nodes", 3, "--failure-timeout", "1s", gated.VARIED_MODEL)

    def has_reasons():
        command = job.start_command("status")
        assert command.wait() == 0
        return all(text in command.stdout for text in ("1 of 3 nodes", "--request-command failed"))

    job.wait_for_status(lambda status: status.last_problem)
    wait_until(has_reasons, "the node count and the failed request")

    def has_logged_failure():
        command = job.start_command("logs")
        assert command.wait() == 0
        return "[tideover] --request-command failed" in command.stdout

    wait_until(has_logged_failure, "the failed request in the logs")


def test_late_node_does_not_repeat_a_failed_job(job):
    script = job.directory / "failing.py"
    script.write_text("raise ValueError('invalid model')\n")
    arguments = ["--run-id", "a", *OPTIONS, "--nodes", 1, script]
    assert job.start_agent(*arguments).wait() == 1
    late = job.start_agent(*arguments)
    assert late.wait() == 3
    assert "invalid model" in late.stderr
    assert len(job.read_events(history.NodeStarted)) == 1


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--metadata-url", "http://127.0.0.1:1"], "needs --notice-source"),
        (["--metadata-url", "127.0.0.1"], "expected http://HOST"),
        (["--request-command", "true"], "--release-command"),
        (["--request-command", "./missing"], "executable"),
        (["--request-command", "true", "--release-command", "true", "--max-nodes", 1], "below"),
    ],
)
def test_invalid_options_are_refused(job, options, expected):
    agent = job.start_agent(*options, *OPTIONS, gated.VARIED_MODEL)
    assert agent.wait() in (1, 2)
    assert expected in agent.stderr
    assert not job.store_path.exists()
