"""The audit's check of P1 for a commit of the store level whose upload the event log lacks."""

import pytest

from benchmarks.promise_audit.history import check_copies

COMMIT = {"checkpoint_id": "1-0-1", "step": 5, "level": "store", "digests": ["d"], "holders": [[]]}
LOG = [{"index": 1, "kind": "commit", "checkpoint_id": "1-0-1", "commits": [COMMIT]}]
FETCH = {"event": "bundle_held", "source": "store", "digest": "d", "time": 12}


def list_violations(*bundle_events, log=LOG):
    """The append starts at time 10, on a node whose log is complete."""
    key = {"checkpoint_id": "1-0-1", "group": 0}
    events = [{"event": "append_started", "index": 1, "time": 10}]
    events += [key | event for event in bundle_events]
    events += [{"event": "node_exited", "time": 20}]
    return list(check_copies(log, [event | {"node_id": "new"} for event in events], []))


def test_fetch_from_the_store_proves_an_upload_whose_events_are_lost():
    """KB-70. The launcher was killed with the events of the last second."""
    assert list_violations(FETCH) == []


def test_later_fetch_does_not_excuse_a_commit_with_one_copy_in_memory():
    log = [LOG[0] | {"commits": [COMMIT | {"level": "memory", "holders": [["new"]]}]}]
    capture = FETCH | {"source": "capture", "time": 9}
    (violation,) = list_violations(capture, FETCH, log=log)
    assert "was only on ['new']" in violation


@pytest.mark.parametrize(
    "bundle_events",
    [
        [],
        [FETCH | {"source": "peer"}],
        [FETCH | {"digest": "other"}],
        [{"event": "upload_started", "time": 9}, FETCH],
        [{"event": "bundle_stored", "digest": "d", "time": 11}, FETCH],
    ],
    ids=["no_fetch", "fetch_from_peer", "other_digest", "unfinished_upload", "late_upload"],
)
def test_commit_without_an_earlier_upload_is_a_violation(bundle_events):
    (violation,) = list_violations(*bundle_events)
    assert violation.startswith("P1: ")
