"""Instances of epoll(7), with what they watch."""

import contextlib
import ctypes
import errno
import itertools
import os
import re
import select
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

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

_TARGET_LINE = re.compile(r"^tfd:\s+(\d+) events:\s+(\w+) data:\s+(\w+) .* ino:(\w+)", re.MULTILINE)
_KCMP_EPOLL_TFD, _EPOLL_CTL_ADD, _EPOLL_CTL_DEL = 7, 1, 2
_POLL_MASK = 0x7FFF

DuplicateDescription = Callable[[int], int]  # Returns a new descriptor for a description's index.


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
    ready_targets = _list_ready_targets(targets, inspection) if has_events else []
    if len(ready_targets) > 1:
        if any(target.events & select.EPOLLET for target in ready_targets):
            raise RetryError(f"{description.label} has an unread edge-triggered epoll event")
        ready_targets = _read_ready_order(description, targets, inspection)
    ready_identities = set(map(id, ready_targets))
    idle_targets = [target for target in targets if id(target) not in ready_identities]
    return Epoll(idle_targets + ready_targets, has_events, len(ready_targets))


def _list_ready_targets(
    targets: list[EpollTarget], inspection: DescriptorInspection
) -> list[EpollTarget]:
    return [
        target
        for target in targets
        if (mask := target.events & _POLL_MASK)
        and poll_events(inspection.descriptions[target.description].descriptor, mask)
    ]


def _read_ready_order(
    description: OpenDescription, targets: list[EpollTarget], inspection: DescriptorInspection
) -> list[EpollTarget]:
    """Return the ready `targets` in the order of their events, which stay unread."""
    with _close_after_use(os.dup(description.descriptor)) as descriptor:
        events = _consume_events(descriptor, len(targets))
        candidates: dict[int, list[EpollTarget]] = defaultdict(list)
        for target in _list_ready_targets(targets, inspection):
            candidates[target.data].append(target)
        ready_targets = []
        for mask, data in events:
            for index, target in enumerate(candidates[data]):
                item = inspection.descriptions[target.description]
                if poll_events(item.descriptor, target.events & _POLL_MASK) == mask:
                    ready_targets.append(candidates[data].pop(index))
                    break
            else:  # An outside event has changed its mask.
                ready_targets += candidates.pop(data)
    # The kernel has queued only the level-triggered targets again.
    if any(target.events & (select.EPOLLET | select.EPOLLONESHOT) for target in ready_targets):
        for target in ready_targets:
            item = inspection.descriptions[target.description]
            for operation in (_EPOLL_CTL_DEL, _EPOLL_CTL_ADD):
                descriptors = os.dup(description.descriptor), os.dup(item.descriptor)
                _control_target(operation, target, *descriptors)
    return ready_targets


def _save_targets(epoll: OpenDescription, inspection: DescriptorInspection) -> list[EpollTarget]:
    """A target stays under the number with which it was added, even if that one is closed."""
    targets: list[EpollTarget] = []
    counts: Counter[str] = Counter()
    for number, events, data, inode in _TARGET_LINE.findall(epoll.info):
        slot = struct.pack("III", epoll.number, int(number), counts[number])
        counts[number] += 1
        # Anonymous inodes are all equal. The target is usually still at its number.
        likely_index = inspection.indices.get((epoll.owner.pid, int(number)), 0)
        for index in itertools.chain([likely_index], range(len(inspection.descriptions))):
            item = inspection.descriptions[index]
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


def _consume_events(descriptor: int, max_count: int) -> list[tuple[int, int]]:
    """Return the mask and the data of each event."""
    events = ctypes.create_string_buffer(max_count * arch.EPOLL_EVENT.size)
    count = call_kernel(Call.EPOLL_PWAIT, descriptor, events, max_count, 0)
    return list(arch.EPOLL_EVENT.iter_unpack(events.raw[: count * arch.EPOLL_EVENT.size]))


def restore_descriptions(instances: list[tuple[int, Epoll]], restoration: Restoration) -> list[int]:
    """The instances are empty until `add_targets`."""
    return [call_kernel(Call.EPOLL_CREATE1, os.O_CLOEXEC) for _ in instances]


def add_targets(descriptions: list[Description], duplicate: DuplicateDescription) -> None:
    """Fill all instances, each after those that it watches."""
    unfilled = {index for index, item in enumerate(descriptions) if isinstance(item.state, Epoll)}

    def fill_instance(index: int) -> None:
        unfilled.remove(index)
        epoll = descriptions[index].state
        assert isinstance(epoll, Epoll)
        for target in epoll.targets:
            if target.description in unfilled:
                fill_instance(target.description)
        _fill_instance(index, epoll, descriptions, duplicate)

    while unfilled:
        fill_instance(min(unfilled))


def _fill_instance(
    index: int, epoll: Epoll, descriptions: list[Description], duplicate: DuplicateDescription
) -> None:
    def register_targets(targets: list[EpollTarget]) -> None:
        for target in targets:
            _control_target(_EPOLL_CTL_ADD, target, duplicate(index), duplicate(target.description))

    idle_count = len(epoll.targets) - epoll.ready_count
    internal_targets: list[EpollTarget] = []
    external_targets: list[EpollTarget] = []
    for target in epoll.targets[:idle_count]:
        state = descriptions[target.description].state
        is_external = _is_external(state) or isinstance(state, TimerReader)
        (external_targets if is_external else internal_targets).append(target)
    register_targets(internal_targets)
    if internal_targets and not epoll.has_events:
        # Adding a ready target makes an edge-triggered event, which the program has already had.
        with _close_after_use(duplicate(index)) as descriptor:
            _consume_events(descriptor, len(internal_targets))
    register_targets(epoll.targets[idle_count:] + external_targets)


def _control_target(
    operation: int, target: EpollTarget, epoll_descriptor: int, target_descriptor: int
) -> None:
    """Call epoll_ctl(2), and close both descriptors.

    The kernel identifies a target by its description and number. So for this call the supervisor,
    which has one thread, puts the description at `target.number` in its own table.
    """
    number, event = target.number, arch.EPOLL_EVENT.pack(target.events, target.data)
    with contextlib.ExitStack() as stack:
        for descriptor in (epoll_descriptor, target_descriptor):
            stack.callback(os.close, descriptor)
        if epoll_descriptor == number:
            epoll_descriptor = stack.enter_context(_close_after_use(os.dup(epoll_descriptor)))
        try:
            is_inheritable = os.get_inheritable(number)
        except OSError as error:
            if error.errno != errno.EBADF:
                raise
            stack.enter_context(_close_after_use(os.dup2(target_descriptor, number)))
        else:
            former_descriptor = stack.enter_context(_close_after_use(os.dup(number)))
            stack.callback(os.dup2, former_descriptor, number, is_inheritable)
            os.dup2(target_descriptor, number)
        call_kernel(Call.EPOLL_CTL, epoll_descriptor, operation, number, event)


@contextlib.contextmanager
def _close_after_use(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)
