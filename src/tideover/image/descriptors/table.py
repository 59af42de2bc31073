"""The descriptor tables of all processes, and the descriptions that they share."""

import bisect
import contextlib
import fcntl
import os
import stat
import struct
from collections import defaultdict
from collections.abc import Sequence

from tideover.image.descriptors import epoll, timer_readers
from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, get_field
from tideover.image.descriptors.kinds import KINDS, classify_description
from tideover.image.descriptors.locks import add_lock_call, save_locks
from tideover.image.errors import refuse_object
from tideover.image.files import InodeKey
from tideover.image.records import Description, Descriptor, Epoll, TimerReader
from tideover.image.state import InspectedProcess, Inspection, Restoration
from tideover.support import procfs
from tideover.tracing.stopped import StoppedThread

_F_SETOWN_EX, _F_GETOWN_EX = 15, 16
_OWNER = struct.Struct("ii")


def save_descriptors(
    processes: Sequence[InspectedProcess], inspection: Inspection
) -> tuple[list[Description], dict[int, list[Descriptor]]]:
    """Return the distinct descriptions, and the descriptors of each pid."""
    scan = DescriptorInspection(inspection.context, inspection.pages, inspection.files, [])
    indices_by_inode: dict[InodeKey, list[int]] = defaultdict(list)
    try:
        tables = {
            process.pid: [
                _scan_descriptor(process, number, scan, indices_by_inode)
                for number in _list_own_descriptors(process, inspection)
            ]
            for process in processes
        }
        kinds = [classify_description(item, scan) for item in scan.descriptions]
        saved: dict[int, Description] = {}
        for kind in KINDS:
            indices = [index for index, other in enumerate(kinds) if other is kind]
            items = [scan.descriptions[index] for index in indices]
            for index, item, state in zip(indices, items, kind.save(items, scan), strict=True):
                saved[index] = Description(item.flags, state, _read_signal_owner(item))
        descriptions = [saved[index] for index in range(len(saved))]
        for item, description in zip(scan.descriptions, descriptions, strict=True):
            if isinstance(description.state, Epoll):
                epoll.discard_new_edges(item.descriptor, description.state, descriptions)
        return descriptions, tables
    finally:
        for item in scan.descriptions:
            item.close_duplicate()


def _list_own_descriptors(process: InspectedProcess, inspection: Inspection) -> list[int]:
    """Return the descriptors below the runtime's, which has no pipe and no file of the mount."""
    numbers, limit = process.answers.descriptors, inspection.context.first_runtime_descriptor
    for number in numbers:
        if number >= limit - 1:
            status = os.stat(f"/proc/{process.pid}/fd/{number}")
            is_foreign = stat.S_ISFIFO(status.st_mode) or inspection.files.is_on_mount(
                status.st_dev
            )
            if number < limit or is_foreign:  # After the last free number come the runtime's.
                kind = f"descriptor {number}, at or above the runtime's limit of {limit - 1}"
                refuse_object(process.label, kind)
    return [number for number in numbers if number < limit]


def _scan_descriptor(
    process: InspectedProcess,
    number: int,
    scan: DescriptorInspection,
    indices_by_inode: dict[InodeKey, list[int]],
) -> Descriptor:
    link_path = b"/proc/%d/fd/%d" % (process.pid, number)
    info, status = (
        procfs.read_descriptor_text(process.pid, number),
        scan.files.read_status(link_path),
    )
    flags = int(get_field(info, "flags"), 8)
    candidates = indices_by_inode[status.st_dev, status.st_ino]
    # The candidates are in the order of kcmp(2), since each rank has its own /dev/null.
    position = bisect.bisect_left(
        candidates, 0, key=lambda item: scan.descriptions[item].compare_with(process.pid, number)
    )
    if position < len(candidates) and scan.descriptions[candidates[position]].is_same_as(
        process.pid, number
    ):
        index = candidates[position]
    else:
        candidates.insert(position, index := len(scan.descriptions))
        path = os.readlink(link_path)
        scan.descriptions.append(
            OpenDescription(process, number, path, status, info, flags & ~os.O_CLOEXEC)
        )
    locks = save_locks(scan.descriptions[index], process.pid, info, scan.files)
    return Descriptor(number, index, bool(flags & os.O_CLOEXEC), locks)


def _read_signal_owner(description: OpenDescription) -> tuple[int, int, int] | None:
    if (
        description.flags & os.O_PATH
        or description.number in description.owner.answers.ownerless_descriptors
    ):
        return None
    reply = fcntl.fcntl(description.descriptor, _F_GETOWN_EX, bytes(_OWNER.size))
    owner_type, owner_id = _OWNER.unpack(reply)
    signal_number = fcntl.fcntl(description.descriptor, fcntl.F_GETSIG)
    return (owner_type, owner_id, signal_number) if owner_id or signal_number else None


def restore_descriptors(
    tables: Sequence[tuple[StoppedThread, list[Descriptor]]], restoration: Restoration
) -> None:
    """Give the process of each thread its descriptors and locks, and close the channel there."""
    descriptions = restoration.image.descriptions
    with contextlib.ExitStack() as stack:
        descriptors = [-1] * len(descriptions)
        for kind in KINDS:
            entries = {
                index: (item.flags, item.state)
                for index, item in enumerate(descriptions)
                if isinstance(item.state, kind.state_type)
            }
            restored = kind.restore(list(entries.values()), restoration)
            for index, descriptor in zip(entries, restored, strict=True):
                stack.callback(os.close, descriptor)
                descriptors[index] = descriptor
        unfilled = {index for index, item in enumerate(descriptions) if type(item.state) is Epoll}
        for thread, table in tables:
            for index in unfilled & {entry.description for entry in table}:
                epoll.add_targets(thread, index, descriptors, restoration)
                unfilled.remove(index)
            _install_table(thread, table, descriptors, restoration)
        restoration.calls.run()
        for item, descriptor in zip(descriptions, descriptors, strict=True):
            _finish_description(item, descriptor)


def _install_table(
    thread: StoppedThread, table: list[Descriptor], descriptors: list[int], restoration: Restoration
) -> None:
    restoration.calls.replace_descriptors(
        thread,
        [(entry.number, descriptors[entry.description], entry.is_close_on_exec) for entry in table],
    )
    restoration.calls.close_channel(thread)
    batch = restoration.calls.get_batch(thread)
    for entry in table:
        for lock in entry.locks:
            add_lock_call(batch, entry.number, lock)


def _finish_description(description: Description, descriptor: int) -> None:
    if description.signal_owner is not None:
        owner_type, owner_id, signal_number = description.signal_owner
        fcntl.fcntl(descriptor, _F_SETOWN_EX, _OWNER.pack(owner_type, owner_id))
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal_number)
    if not description.flags & os.O_PATH:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, description.flags)
    if isinstance(description.state, TimerReader):
        timer_readers.start_timer(descriptor, description.state)
