"""The prediction of a thread's next writes."""

from tideover.filesystem.row_patterns import RowPredictor


def test_alternating_runs_need_one_lease_each():
    """A tile covers a part of three chunks of HDF5, in each of 20 levels."""
    predictor, pattern, request_count = RowPredictor(), None, 0
    for chunk in range(60):
        size, leased_bytes = (264, 400, 4)[chunk % 3], 0
        for offset in range(chunk * 100_000, chunk * 100_000 + 100 * 532, 532):
            if pattern and pattern.contains_range(offset, size):
                leased_bytes += size
                if not pattern.contains_range(offset + 532, size):
                    predictor.record_writes(offset + size, leased_bytes)
                    leased_bytes = 0
            else:
                pattern = predictor.predict_rows(1, offset, size, 1 << 20)
                request_count += chunk >= 30
        if leased_bytes:
            predictor.record_writes(offset + size, leased_bytes)
    assert request_count == 30
