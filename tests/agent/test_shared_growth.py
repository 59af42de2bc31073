"""CORE-903: a departing node's estimate counts a shared page once, however many ranks map it."""

import asyncio

import pytest

from tideover.agent import growth
from tideover.agent.process_usage import ProcessUsage
from tideover.protocol.messages import Measurements
from tideover.support import procfs

GIB = 1 << 30
RANK_COUNT = 8


def estimate_bytes():
    meter = growth.GrowthMeter(None)
    asyncio.run(meter.note_capture("early", (), is_departing=True))
    asyncio.run(meter.sample_shared_memory())
    costs = meter.extrapolate_costs(Measurements(), "early", 0, 0, GIB // 4)
    return costs.transfer_seconds * (GIB // 4)


@pytest.mark.parametrize(
    ("rank_share", "runtime_share", "expected_bytes"),
    [
        pytest.param(GIB // RANK_COUNT, 0, GIB, id="one_window"),
        pytest.param(GIB // (2 * RANK_COUNT), GIB // 2, GIB, id="runtime_maps_the_window"),
        pytest.param(GIB, 0, RANK_COUNT * GIB, id="separate_windows"),
        pytest.param(GIB, GIB, RANK_COUNT * GIB, id="runtime_has_other_memory"),
        pytest.param(None, 0, RANK_COUNT * GIB, id="not_dumpable"),
    ],
)
def test_shared_page_counts_once(monkeypatch, rank_share, runtime_share, expected_bytes):
    def read_file(path):
        if (share := runtime_share if path.startswith("/proc/0/") else rank_share) is None:
            raise PermissionError
        return b"Pss_File: 4 kB\nPss_Shmem:   %d kB\n" % (share >> 10)

    usage = ProcessUsage(0, GIB, GIB, 0.0, shared_bytes=GIB)
    usages = {0: usage._replace(role="runtime"), **dict.fromkeys(range(1, RANK_COUNT + 1), usage)}
    monkeypatch.setattr(growth, "read_descendants", lambda: usages)
    monkeypatch.setattr(procfs, "read_file", read_file)
    assert estimate_bytes() == expected_bytes
