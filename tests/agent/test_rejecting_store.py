"""A launcher's new node waits while the store rejects it, since the job is running."""

from unittest.mock import Mock

import pytest

from tideover.agent import main
from tideover.errors import ConfigurationError
from tideover.store.base import RejectedRequestError, refuse_rejected_requests


@pytest.mark.parametrize(("is_supervised", "message"), [(True, "next try"), (False, "denied")])
def test_only_a_standalone_agent_exits(monkeypatch, is_supervised, message):
    errors = iter([RejectedRequestError("denied"), ConfigurationError("next try")])

    @refuse_rejected_requests()
    def open_store(*arguments, **keywords):
        raise next(errors)

    monkeypatch.setattr(main, "describe_job", Mock())
    monkeypatch.setattr(main, "open_store", open_store)

    with pytest.raises(ConfigurationError, match=message):
        main._join_job(Mock(parameters=Mock(heartbeat_seconds=0)), is_supervised=is_supervised)
