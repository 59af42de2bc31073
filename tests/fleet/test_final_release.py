"""Requested machines are released at the end of a job, whichever node dies."""

from tests.harness.commands import poll_until, require_precondition


def test_machine_releases_itself_if_the_coordinator_dies_during_the_release(job):
    job.write_program(step_count=30)
    requests, releases = job.root / "requests", job.root / "releases"
    script = job.root / "release.sh"
    script.write_text(
        f"if mkdir {job.root}/first; then kill -9 $(cat {job.root}/pid); exit 1; fi\n"
        f'echo "$TIDEOVER_NODE_ID" >> {releases}\n'
    )
    options = (
        *("--request-command", f"sh -c 'echo $TIDEOVER_NODE_ID >> {requests}'"),
        *("--release-command", f"sh {script}", "--spares", 0, "--failure-timeout", "2s"),
    )
    coordinator = job.start_model_agent(*options)
    (job.root / "pid").write_text(str(coordinator.pid))
    name = poll_until(lambda: requests.exists() and requests.read_text().strip())
    machine = job.start_model_agent(*options, "--node-id", name)
    require_precondition(coordinator.wait() == -9, "the coordinator dies in the release")
    assert machine.wait() == 0, machine.describe_result()
    assert releases.read_text().split() == [name]
