"""A client's kernel ends a connection whose window stays closed for 30 s."""

from tests.store.servers import ServerThread
from tideover.store.file_server import requests
from tideover.store.keys import STAGING_DIRECTORY_NAME
from tideover.store.throttle import FairThrottle


def test_body_is_read_ahead_of_a_slow_throttle_and_counted_before_the_reply(tmp_path, monkeypatch):
    monkeypatch.setattr(requests, "_MAX_READ_PAUSE_SECONDS", 0)
    data, staged_sizes, byte_counts = bytes(4 << 20), [], []

    async def record_consumption(_throttle, byte_count, _is_small):
        paths = (tmp_path / "job" / STAGING_DIRECTORY_NAME).iterdir()
        staged_sizes.append(sum(path.stat().st_size for path in paths))
        byte_counts.append(byte_count)

    with ServerThread(tmp_path, 1e6) as file_server:
        store = file_server.open_store()
        store.put("first", b"")
        monkeypatch.setattr(FairThrottle, "consume", record_consumption)
        store.put("second", data)
    assert staged_sizes[0] >= len(data) // 2
    assert sum(byte_counts) >= len(data)
