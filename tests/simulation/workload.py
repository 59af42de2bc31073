"""The simulated program's state, and its checkpoints."""

import functools
from typing import NamedTuple


class Bundle(NamedTuple):
    checkpoint_id: str
    group: int
    step: int
    state: int

    @property
    def digest(self):
        return f"{self.checkpoint_id}/{self.group}/{self.step}/{self.state:x}"


def compute_next_state(group, states):
    return hash((group, states)) & 0xFFFFFFFF


@functools.cache
def compute_expected_states(group_count, step):
    """Return the states of all groups before `step` in an uninterrupted run."""
    if step == 0:
        return tuple(range(group_count))
    states = compute_expected_states(group_count, step - 1)
    return tuple(compute_next_state(group, states) for group in range(group_count))
