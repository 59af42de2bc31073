"""An image's pages keep their offsets, so that a replica transfers only those that changed."""

import numpy as np
import pytest

from tideover.compiled.image.pages import PAGE_BYTES, assign_slots, merge_pages, split_ranges


def create_addresses(*numbers):
    return np.array(numbers, np.uint64) * PAGE_BYTES


@pytest.mark.parametrize(
    ("kept", "added", "expected"),
    [
        ([5, 6, 7, 2], [1], [5, 6, 7, 2, 1]),
        ([5, 7, 2], [1, 9], [5, 1, 7, 2, 9]),
        ([7, 2], [], [7, 2]),
        ([6, 7, 2], [], [2, 6, 7]),
        ([], [], []),
    ],
)
def test_kept_pages_stay_in_their_slots_or_fill_gaps(kept, added, expected):
    previous = create_addresses(5, 6, 7, 2)
    is_kept = np.isin(previous, create_addresses(*kept))

    slots = assign_slots(previous, is_kept, create_addresses(*added))

    assert list(slots // PAGE_BYTES) == expected
    assert list(split_ranges(merge_pages(slots))) == list(slots)


def test_consecutive_pages_form_one_range():
    assert (merge_pages(create_addresses(5, 6, 7, 2)) // PAGE_BYTES).tolist() == [[5, 3], [2, 1]]
