"""The rate that a running upload reports."""

import pytest

from tideover.agent.cache.store_transfer import MAX_IN_FLIGHT_BYTES, UploadMeter


def test_bytes_that_fill_the_buffers_give_no_rate():
    meter = UploadMeter(MAX_IN_FLIGHT_BYTES)
    meter.add_bytes(MAX_IN_FLIGHT_BYTES, now=0.0)
    assert meter.project_seconds(now=5.0) == 0


def test_projection_includes_the_bytes_in_flight_and_a_stall():
    meter, part_bytes = UploadMeter(9 * MAX_IN_FLIGHT_BYTES), MAX_IN_FLIGHT_BYTES // 100
    meter.add_bytes(MAX_IN_FLIGHT_BYTES, now=0.0)
    for index in range(200):
        meter.add_bytes(part_bytes, now=1 + index / 100)
    assert meter.project_seconds(now=3.0) == pytest.approx(10.0)
    assert meter.project_seconds(now=5.0) == pytest.approx(20.0)
