"""The simulated program's state, and its checkpoints."""

import copy
import dataclasses
import functools
from collections import Counter
from typing import NamedTuple

MAX_FULLY_CONNECTED_GROUP_COUNT = 16


@dataclasses.dataclass
class Image:
    """All that a checkpoint holds of one group.

    Attributes:
        point: One of unlaunched, setup, boundary, exchange, compute and exited.
        iteration: The completed iterations, of which `word` may show only some.
        remaining_seconds: Of the set-up or the computation.
        inbox: The states that have arrived, by (iteration, group).
        outbox: The (group, iteration, state) of each message that no link has taken yet.
        sent_counts: By peer group, the messages that a link has taken.
        work_seconds: The computing time so far. `capture_seconds` has it for each checkpoint.
        file_lines: The group's file. `appended_count` is what it has written to the next one's.
    """

    state: int
    point: str = "unlaunched"
    iteration: int = 0
    word: int = 0
    remaining_seconds: float = 0.0
    inbox: dict = dataclasses.field(default_factory=dict)
    outbox: list = dataclasses.field(default_factory=list)
    sent_counts: Counter = dataclasses.field(default_factory=Counter)
    received_counts: Counter = dataclasses.field(default_factory=Counter)
    work_seconds: float = 0.0
    capture_seconds: dict = dataclasses.field(default_factory=dict)
    file_lines: list = dataclasses.field(default_factory=list)
    appended_count: int = 0

    def create_copy(self):
        return Image(**{name: copy.copy(value) for name, value in vars(self).items()})


class Bundle(NamedTuple):
    checkpoint_id: str
    group: int
    step: int
    image: Image

    @property
    def digest(self):
        return f"{self.checkpoint_id}/{self.group}/{self.step}/{self.image.state:x}"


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
