"""A notice that follows a withdrawn one."""

import asyncio
import json
from datetime import UTC, datetime
from unittest.mock import AsyncMock, Mock

from tideover.agent.notices import sources


def test_second_aws_notice_has_its_own_deadline(monkeypatch):
    source = sources.AwsSource(Mock(), Mock())

    def read_deadline(now, text):
        monkeypatch.setattr(sources, "time", Mock(time=lambda: now))
        monkeypatch.setattr(source, "_read_optional", AsyncMock(return_value=text))
        return asyncio.run(source.read_deadline(0))

    for now in (1000, 1020):
        deadline = datetime.fromtimestamp(now + 120, UTC).isoformat()
        assert (
            read_deadline(now, json.dumps({"action": "terminate", "time": deadline})) == now + 120
        )
        assert read_deadline(now + 1, None) is None
