"""All agents of a running job have the same job-wide options."""

import pytest
from msgspec.structs import replace

from tests.launcher.fake_cluster import create_settings
from tests.report.histories import write_job
from tideover.agent.startup.job_options import check_job_options
from tideover.errors import ConfigurationError
from tideover.protocol.records import Leader, Outcome
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store


@pytest.fixture
def store(tmp_path):
    write_job(tmp_path, "job", [], None)
    return open_store(str(tmp_path), "job")


def join(store, *, is_job_alive, **changes):
    def elect_leader():
        if is_job_alive:
            log = CommitLog(store)
            log.append(log.read_tail().with_leader(Leader((1, 0), "other", "127.0.0.1:1")))

    node = create_settings().node
    parameters = replace(node.parameters, **{"failure_timeout_seconds": 0.1, **changes})
    check_job_options(store, replace(node, parameters=parameters), elect_leader)


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"replica_count": 3}, "--replicas: the job has 2, this agent has 3"),
        ({"max_loss_seconds": 60}, "--max-loss: the job has 600s, this agent has 60s"),
        ({"checkpoint_interval_seconds": 5}, "--checkpoint-interval: the job has auto"),
        ({"store_interval_seconds": 5}, "--store-interval"),
        ({"failure_timeout_seconds": 7}, "--failure-timeout"),
        ({"step_timeout_seconds": 5}, "--step-timeout"),
        ({"pack_delay_seconds": None}, "--pack-delay.*never"),
        ({"flush_bytes_per_second": 5}, "--flush-bandwidth"),
    ],
)
def test_other_value_is_refused_while_the_job_runs(store, changes, expected_message):
    join(store, is_job_alive=False)
    with pytest.raises(ConfigurationError, match=expected_message):
        join(store, is_job_alive=True, **changes)
    join(store, is_job_alive=True)


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "all nodes lost"])
def test_resume_sets_new_values(store, is_stopped):
    join(store, is_job_alive=False)
    if is_stopped:
        log = CommitLog(store)
        log.append(log.read_tail().with_outcome(Outcome("stopped")))
    join(store, is_job_alive=is_stopped, replica_count=3)
    with pytest.raises(ConfigurationError, match="the job has 3"):
        join(store, is_job_alive=True)
