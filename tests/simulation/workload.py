"""The simulated program's state, and its checkpoints."""

import functools
from typing import NamedTuple

MAX_FULLY_CONNECTED_GROUP_COUNT = 16


class Bundle(NamedTuple):
    checkpoint_id: str
    group: int
    step: int
    state: int

    @property
    def digest(self):
        return f"{self.checkpoint_id}/{self.group}/{self.step}/{self.state:x}"


@functools.cache
def list_stencil_groups(group_count, group):
    """Return `group` and those that it exchanges states with, in order: all, or a sparse set."""
    if group_count <= MAX_FULLY_CONNECTED_GROUP_COUNT:
        return range(group_count)
    offsets = (0, 1, round(group_count ** (1 / 3)), round(group_count ** (2 / 3)))
    return sorted({(group + sign * item) % group_count for item in offsets for sign in (1, -1)})


def compute_next_state(group, states):
    return hash((group, states)) & 0xFFFFFFFF


@functools.cache
def compute_expected_states(group_count, step):
    """Return the states of all groups before `step` in an uninterrupted run."""
    if step == 0:
        return tuple(range(group_count))
    return tuple(
        compute_next_state(group, compute_expected_inputs(group_count, group, step - 1))
        for group in range(group_count)
    )


def compute_expected_inputs(group_count, group, step):
    """Return the states from which `group` computes `step`."""
    states = compute_expected_states(group_count, step)
    return tuple(states[item] for item in list_stencil_groups(group_count, group))
