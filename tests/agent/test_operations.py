from unittest.mock import Mock

import pytest

from tideover.admin import operations
from tideover.admin.operations import Operation
from tideover.connections.requests import SaveRequest
from tideover.errors import TideoverError
from tideover.protocol.status import JobStatus, SaveProgress


def test_checkpoint_repeats_the_highest_required_step_to_the_next_coordinator():
    client, epoch = Mock(), (1, 0, 1)
    client.read_tail.return_value = Mock(outcome=None, index=1)
    client.log.read.return_value = None
    client.read_status.return_value = JobStatus(state="running", step=157, has_declared_steps=True)
    client.call_leader.side_effect = [
        SaveProgress(epoch, None, required_step=160, step=17),
        None,
        SaveProgress(epoch, 162, required_step=160, step=170),
    ]

    assert Operation(client, None, Mock()).save_checkpoint() == 162
    assert [call.args[1] for call in client.call_leader.call_args_list] == [
        SaveRequest(None, 157),
        SaveRequest(epoch, 160),
        SaveRequest(epoch, 160),
    ]


def test_long_operation_names_what_the_job_waits_for_once(monkeypatch):
    monkeypatch.setattr(operations, "LONG_WAIT_SECONDS", 0)
    client, messages = Mock(), []
    client.read_tail.return_value = Mock(outcome=None, index=1)
    client.log.read.side_effect = [None, None, Mock(outcome=Mock(message=""))]
    client.query_status.return_value = JobStatus(state="stopping", message="the store fails")

    Operation(client, None, messages.append).stop_job()
    assert messages == ["still waiting; the job is stopping: the store fails"]


@pytest.mark.parametrize("is_accepted", [False, True])
def test_drain_of_a_silent_node_fails(is_accepted):
    client, node = Mock(), Mock(id="node-1")
    client.job.group_count = 0
    client.read_tail.return_value = Mock(outcome=None, index=1)
    client.log.read.return_value = None
    client.query_status.side_effect = [Mock(state="running", nodes=nodes) for nodes in ([node], [])]
    client.call_node.side_effect = [True if is_accepted else TimeoutError(), TimeoutError()]
    operation = Operation(client, None, Mock())

    expected = "has received the drain" if is_accepted else "has not received the drain"
    with pytest.raises(TideoverError, match=expected):
        operation.drain_node("node-1")
