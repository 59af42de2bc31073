"""The event log proves every upload of a store commit, also if the store fails right after it."""

from benchmarks.promise_audit.history import check_history
from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until
from tideover.protocol import history
from tideover.store.commit_log import CommitLog


def test_node_that_leaves_during_a_store_outage_has_recorded_its_upload(job):
    url = job.serve_store()
    server = job.commands[-1]
    options = ["--store", url, "--nodes", 2, "--store-interval", "1h", "--failure-timeout", "3s"]
    agents = [
        job.start_agent(*options, *gated.FREQUENT_CHECKPOINTS, *gated.GATED_STENCIL)
        for _ in range(3)
    ]
    status = gated.wait_for_progress(job)
    node = next(node for node in status.nodes if node.ranks and not node.is_coordinator)
    agent = next(agent for agent in agents if agent.process.pid == node.pid)
    log = CommitLog(job.store)

    def get_new_commit():
        commit = log.read_tail().newest_store_commit
        return commit if commit and commit.step >= status.step else None

    job.start_command("checkpoint")
    commit = wait_until(get_new_commit, "a store commit")
    server.kill()
    gated.reclaim(job, node)
    assert agent.wait() == 75
    job.start_tideover("store", "serve", job.store_path, "--listen", url.removeprefix("http://"))
    gated.open_gate(job)

    assert sorted(agent.wait() for agent in agents) == [0, 0, 75]
    assert list(check_history(job.store_path / "job", [])) == []
    uploads = job.read_events(history.BundleStored)
    assert {item.group for item in uploads if item.checkpoint_id == commit.checkpoint_id} == {0, 1}
