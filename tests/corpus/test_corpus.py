"""Each program has the bytes of an uninterrupted run after a kill, a reclaim and a resume."""

import pytest

from tests.corpus.batch import Batch, list_batches
from tests.corpus.entry import load_entries

BATCHES = [batch for entries in load_entries().values() for batch in list_batches(entries)]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("entries", BATCHES, ids=lambda entries: entries[0].name)
def test_entries_are_exact_or_stop_by_name(kernel_support, job, entries):
    """`python -m tests.corpus PATTERN` runs single entries."""
    assert not Batch(job, entries).find_failures()
