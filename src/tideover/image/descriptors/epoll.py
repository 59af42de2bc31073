"""Instances of epoll(7), with what they watch."""

import ctypes
import os
import re
import select
import struct
from collections import Counter

from tideover.errors import RetryError
from tideover.image import arch
from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, poll_events
from tideover.image.errors import refuse_object
from tideover.image.records import (
    Description,
    DescriptionState,
    Epoll,
    EpollTarget,
    NamedStream,
    NetworkSocket,
    TimerReader,
    UnixSocket,
)
from tideover.image.state import Restoration
from tideover.support.libc import Call, call_kernel
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedThread

_TARGET_LINE = re.compile(r"^tfd:\s+(\d+) events:\s+(\w+) data:\s+(\w+) .* ino:(\w+)", re.MULTILINE)
_KCMP_EPOLL_TFD, _EPOLL_CTL_ADD = 7, 1
_POLL_MASK = 0x7FFF


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return description.path == b"anon_inode:[eventpoll]"


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[Epoll]:
    return [_save_instance(item, inspection) for item in descriptions]


def _save_instance(description: OpenDescription, inspection: DescriptorInspection) -> Epoll:
    """The kernel shows whether an instance has an unread event, but not for which target."""
    targets = _save_targets(description, inspection)
    has_events = bool(poll_events(description.descriptor) & select.POLLIN)
    ready_masks = [
        target.events
        for target in (targets if has_events else ())
        if (mask := target.events & _POLL_MASK)
        and poll_events(inspection.descriptions[target.description].descriptor, mask)
    ]
    if len(ready_masks) > 1 and any(mask & select.EPOLLET for mask in ready_masks):
        raise RetryError(f"{description.label} has an unread edge-triggered epoll event")
    return Epoll(targets, has_events)


def _save_targets(epoll: OpenDescription, inspection: DescriptorInspection) -> list[EpollTarget]:
    """A target stays under the number with which it was added, even if that one is closed."""
    targets: list[EpollTarget] = []
    counts: Counter[str] = Counter()
    for number, events, data, inode in _TARGET_LINE.findall(epoll.info):
        slot = struct.pack("III", epoll.number, int(number), counts[number])
        counts[number] += 1
        for index, item in enumerate(inspection.descriptions):
            if item.status.st_ino == int(inode, 16) and not call_kernel(
                Call.KCMP, item.owner.pid, epoll.owner.pid, _KCMP_EPOLL_TFD, item.number, slot
            ):
                targets.append(EpollTarget(index, int(number), int(events, 16), int(data, 16)))
                break
        else:
            refuse_object(epoll.label, f"an epoll instance with the closed descriptor {number}")
    return targets


def discard_new_edges(descriptor: int, epoll: Epoll, descriptions: list[Description]) -> None:
    """Consume the events that the test of an eventfd's mode has caused in an idle instance."""
    states = [
        descriptions[target.description].state
        for target in epoll.targets
        if target.events & (select.EPOLLET | select.EPOLLONESHOT)
    ]
    can_have_event = any(_is_external(item) or isinstance(item, TimerReader) for item in states)
    if states and not epoll.has_events and not can_have_event:
        _consume_events(descriptor, len(epoll.targets))


def _is_external(state: DescriptionState) -> bool:
    """Return whether a target can become ready while the trees are frozen, or by a restore."""
    is_reset = isinstance(state, UnixSocket) and state.is_reset
    return is_reset or isinstance(state, NamedStream | NetworkSocket | Epoll)


def _consume_events(descriptor: int, count: int) -> None:
    events = ctypes.create_string_buffer(count * arch.EPOLL_EVENT.size)
    call_kernel(Call.EPOLL_PWAIT, descriptor, events, count, 0)


def restore_descriptions(instances: list[tuple[int, Epoll]], restoration: Restoration) -> list[int]:
    """The instances are empty until `add_targets`."""
    return [call_kernel(Call.EPOLL_CREATE1, os.O_CLOEXEC) for _ in instances]


def add_targets(
    thread: StoppedThread, index: int, descriptors: list[int], restoration: Restoration
) -> None:
    """Fill the instance `index` in the process of `thread`, whose descriptors this replaces.

    `descriptors` has the supervisor's descriptor of each description.
    """
    descriptions = restoration.image.descriptions
    epoll = descriptions[index].state
    assert isinstance(epoll, Epoll)
    internal_targets: list[EpollTarget] = []
    external_targets: list[EpollTarget] = []
    for target in epoll.targets:
        is_external = _is_external(descriptions[target.description].state)
        (external_targets if is_external else internal_targets).append(target)
    _register_targets(thread, descriptors[index], internal_targets, descriptors, restoration)
    if internal_targets and not epoll.has_events:
        # Adding a ready target makes an edge-triggered event, which the program has already had.
        _consume_events(descriptors[index], len(internal_targets))
    _register_targets(thread, descriptors[index], external_targets, descriptors, restoration)


def _register_targets(
    thread: StoppedThread,
    epoll_descriptor: int,
    targets: list[EpollTarget],
    descriptors: list[int],
    restoration: Restoration,
) -> None:
    while targets:
        by_number = {target.number: target for target in targets}
        targets = [target for target in targets if by_number[target.number] is not target]
        epoll_number = min(set(range(len(by_number) + 1)) - by_number.keys())
        batch, entries = CallBatch(), [(epoll_number, epoll_descriptor, False)]
        for number, target in by_number.items():
            entries.append((number, descriptors[target.description], False))
            event = arch.EPOLL_EVENT.pack(target.events, target.data)
            batch.add_call(Call.EPOLL_CTL, epoll_number, _EPOLL_CTL_ADD, number, event)
        restoration.calls.replace_descriptors(thread, entries)
        restoration.calls.run()
        thread.run_batch(batch)
