"""The outcome of a failed job waits for its evidence only for a limited time."""

import asyncio
from unittest.mock import MagicMock

from tideover.agent import evidence
from tideover.protocol import events


def test_upload_that_never_ends_is_reported_and_answered(monkeypatch):
    monkeypatch.setattr(evidence, "TIMEOUT_SECONDS", 0.01)
    context = MagicMock()
    asyncio.run(evidence.report_evidence(context, "1-0-4", asyncio.Event().wait()))
    context.submit.assert_called_once_with(events.EvidenceSaved("1-0-4"))
    assert "has not ended in 0.01 s" in context.record.call_args.args[0].message
