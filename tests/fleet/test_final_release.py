"""Requested machines are released at the end of a job, whichever node dies."""

from tests.sandbox.harness import require_precondition, wait_until


def test_machine_releases_itself_if_the_coordinator_dies_during_the_release(sandbox):
    sandbox.write_program(step_count=30)
    requests, releases = sandbox.root / "requests", sandbox.root / "releases"
    script = sandbox.root / "release.sh"
    script.write_text(
        f"if mkdir {sandbox.root}/first; then kill -9 $(cat {sandbox.root}/pid); exit 1; fi\n"
        f'echo "$TIDEOVER_NODE_ID" >> {releases}\n'
    )
    options = (
        *("--request-command", f"sh -c 'echo $TIDEOVER_NODE_ID >> {requests}'"),
        *("--release-command", f"sh {script}", "--spares", 0, "--failure-timeout", "2s"),
    )
    coordinator = sandbox.start_agent(*options)
    (sandbox.root / "pid").write_text(str(coordinator.pid))
    name = wait_until(lambda: requests.exists() and requests.read_text().strip())
    machine = sandbox.start_agent(*options, "--node-id", name)
    require_precondition(coordinator.wait_for_exit() == -9, "the coordinator dies in the release")
    assert machine.wait_for_exit() == 0, machine.describe_result()
    assert releases.read_text().split() == [name]
