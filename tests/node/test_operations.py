from unittest.mock import Mock

from tideover.node.operations import Operation
from tideover.protocol.status import JobStatus, SaveProgress


def test_checkpoint_waits_for_the_work_that_a_rollback_repeats():
    client = Mock()
    client.read_tail.return_value = Mock(outcome=None, index=1)
    client.log.read.return_value = None
    client.read_status.return_value = JobStatus(state="running", step=157)
    client.query_status.side_effect = [JobStatus(state="running", step=s) for s in (157, 90, 160)]
    client.call_leader.side_effect = [SaveProgress((1, 0, 1), 17), SaveProgress((1, 0, 2), 162)]

    assert Operation(client, None, Mock()).save_checkpoint() == 162
    assert client.query_status.call_count == 3


def test_checkpoint_waits_for_the_work_that_an_earlier_rollback_interrupted():
    client = Mock()
    client.read_tail.return_value = Mock(outcome=None, index=1)
    client.log.read.return_value = None
    client.read_status.return_value = JobStatus(state="running", step=10)
    client.query_status.side_effect = [JobStatus(state="running", step=s) for s in (12, 90, 161)]
    client.call_leader.side_effect = [
        SaveProgress((1, 0, 1), 17, interrupted_step=160),
        SaveProgress((1, 0, 2), 162, interrupted_step=160),
    ]

    assert Operation(client, None, Mock()).save_checkpoint() == 162
    assert client.query_status.call_count == 3
