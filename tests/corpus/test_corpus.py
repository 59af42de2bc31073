"""Each program has the bytes of an uninterrupted run after a kill, a reclaim and a resume."""

import pytest

from tests.corpus.batch import Batch, list_batches
from tests.corpus.entry import load_entries

GROUPS = load_entries()
BATCHES = list_batches(GROUPS.pop("recurrence"))
# The other entries are variants of these in Python, whose images are ten times as large.
BATCHES += list_batches(
    [
        entry
        for group, entries in GROUPS.items()
        for entry in entries
        if entry.issues or group in ("compiled", "models")
    ]
)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("entries", BATCHES, ids=lambda entries: entries[0].name)
def test_entries_are_exact_or_stop_by_name(kernel_support, job, entries):
    """`python -m tests.corpus [PATTERN]` runs all entries, or single ones."""
    assert not Batch(job, entries).find_failures()
