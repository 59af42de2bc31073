"""Restores the descriptor tables. The supervisor has only a batch of descriptions open at once."""

import contextlib
import fcntl
import itertools
import os
import resource
from collections import defaultdict
from collections.abc import Iterator, Sequence

from tideover.image.call_queue import Entry
from tideover.image.descriptor_budget import group_descriptions
from tideover.image.descriptors import epoll, files, timer_readers
from tideover.image.descriptors.base import DescriptorKind
from tideover.image.descriptors.kinds import KINDS
from tideover.image.descriptors.locks import add_lock_call
from tideover.image.descriptors.table import SIGNAL_OWNER
from tideover.image.errors import RestoreError
from tideover.image.records import Description, Descriptor, OpenFile, TimerReader
from tideover.image.state import Restoration
from tideover.support.libc import copy_descriptor
from tideover.tracing.stopped import StoppedThread

_F_SETOWN_EX = 15

_Users = dict[int, list[tuple[StoppedThread, Descriptor]]]  # By the index of their description.


def _find_unused_number(table: list[Descriptor]) -> int:
    numbers = {entry.number for entry in table}
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    number = next(itertools.filterfalse(numbers.__contains__, range(limit)), None)
    if number is None or max(numbers, default=0) >= limit:
        raise RestoreError(
            f"the program uses descriptor {max(numbers)}, and this node's limit is {limit};"
            " raise `ulimit -Hn`"
        )
    return number


def restore_descriptors(
    tables: Sequence[tuple[StoppedThread, list[Descriptor]]], restoration: Restoration
) -> None:
    """Give the process of each thread its descriptors and locks, and close the channel there."""
    descriptions, calls = restoration.image.descriptions, restoration.calls
    users: _Users = defaultdict(list)
    for thread, table in tables:
        calls.move_channel(thread, _find_unused_number(table))
        for entry in table:
            users[entry.description].append((thread, entry))
    groups = group_descriptions(descriptions)
    for kind in KINDS:
        kind_groups = [
            item for item in groups if isinstance(descriptions[item[0]].state, kind.state_type)
        ]
        for indices in _join_groups(kind_groups, restoration.files.batch_size):
            _install_batch(kind, indices, users, restoration)
    if any(entry.locks for _, table in tables for entry in table):
        calls.run()  # `add_lock_call` inspects the installed descriptor.
    for thread, table in tables:
        calls.close_channel(thread)
        for entry in table:
            for lock in entry.locks:
                add_lock_call(calls.get_batch(thread), thread.tid, entry.number, lock)
    calls.run()

    def duplicate_description(index: int) -> int:
        thread, entry = users[index][0]
        return copy_descriptor(thread.process.pid, entry.number)

    for index, description in enumerate(descriptions):
        if description.signal_owner or _is_at_end(description) or _is_timer(description):
            descriptor = duplicate_description(index)
            try:
                _finish_description(description, descriptor)
            finally:
                os.close(descriptor)
    epoll.add_targets(descriptions, duplicate_description)


def _join_groups(groups: list[list[int]], batch_size: int) -> Iterator[list[int]]:
    indices: list[int] = []
    for group in groups:
        if indices and len(indices) + len(group) > batch_size:
            yield indices
            indices = []
        indices += group
    if indices:
        yield indices


def _install_batch(
    kind: DescriptorKind, indices: list[int], users: _Users, restoration: Restoration
) -> None:
    descriptions = [restoration.image.descriptions[index] for index in indices]
    entries: dict[StoppedThread, list[Entry]] = defaultdict(list)
    with contextlib.ExitStack() as stack:
        descriptors = kind.restore([(item.flags, item.state) for item in descriptions], restoration)
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        for index, description, descriptor in zip(indices, descriptions, descriptors, strict=True):
            if not description.flags & os.O_PATH:
                fcntl.fcntl(descriptor, fcntl.F_SETFL, description.flags)
            for thread, entry in users[index]:
                entries[thread].append((entry.number, descriptor, entry.is_close_on_exec))
        for thread, thread_entries in entries.items():
            restoration.calls.add_descriptors(thread, thread_entries)


def _is_at_end(description: Description) -> bool:
    return isinstance(description.state, OpenFile) and description.state.position is None


def _is_timer(description: Description) -> bool:
    return isinstance(description.state, TimerReader)


def _finish_description(description: Description, descriptor: int) -> None:
    if description.signal_owner is not None:
        owner_type, owner_id, signal_number = description.signal_owner
        fcntl.fcntl(descriptor, _F_SETOWN_EX, SIGNAL_OWNER.pack(owner_type, owner_id))
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal_number)
    if _is_at_end(description):
        files.read_to_end(descriptor)
    elif isinstance(description.state, TimerReader):
        timer_readers.start_timer(descriptor, description.state)
