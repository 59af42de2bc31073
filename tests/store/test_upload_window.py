"""The window against a store that serves its requests in order, on a simulated clock."""

import pytest

from tideover.errors import StoreError
from tideover.store import upload_window
from tideover.store.s3_settings import PART_SIZE
from tideover.store.upload_window import UploadWindow

PART_COUNT = 500
RAMP_SECONDS = 1.0


class QueueingStore:
    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self.now = self.idle_at = self.max_wait_seconds = 0.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds

    def write_part(self):
        self.idle_at = max(self.idle_at, self.now) + PART_SIZE / self.bytes_per_second
        self.max_wait_seconds = max(self.max_wait_seconds, self.idle_at - self.now)

    def write_probe(self):
        self.now = max(self.idle_at, self.now) + 0.01


def upload_parts(monkeypatch, store, probe):
    monkeypatch.setattr(upload_window, "time", store)
    window = UploadWindow(probe)
    for _ in range(PART_COUNT):
        window.admit(PART_SIZE)
        store.write_part()


@pytest.mark.parametrize("bytes_per_second", [5e6, 5e7, 5e8])
def test_small_requests_wait_briefly_and_the_store_stays_busy(monkeypatch, bytes_per_second):
    store = QueueingStore(bytes_per_second)
    upload_parts(monkeypatch, store, store.write_probe)
    assert store.max_wait_seconds < 2
    assert store.idle_at < RAMP_SECONDS + 1.05 * PART_COUNT * PART_SIZE / bytes_per_second


def test_failing_probes_slow_the_upload_but_do_not_stop_it(monkeypatch):
    def fail_probe():
        raise StoreError("slow down")

    store = QueueingStore(1e12)
    upload_parts(monkeypatch, store, fail_probe)
    assert store.now == pytest.approx((PART_COUNT - 1) * upload_window.MIN_ROUND_SECONDS)
