"""Saves the descriptor tables of all processes, and the descriptions that they share."""

import bisect
import fcntl
import os
import struct
from collections import defaultdict
from collections.abc import Sequence

from tideover.image.descriptors import epoll
from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, get_field
from tideover.image.descriptors.kinds import KINDS, classify_description
from tideover.image.descriptors.locks import save_locks
from tideover.image.files import InodeKey
from tideover.image.records import Description, Descriptor, Epoll
from tideover.image.state import InspectedProcess, Inspection
from tideover.support import procfs

_F_GETOWN_EX = 16
SIGNAL_OWNER = struct.Struct("ii")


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
                for number in process.answers.descriptors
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
        for item in scan.duplicated:
            item.close_duplicate()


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
        status_flags = flags & ~os.O_CLOEXEC
        scan.descriptions.append(
            OpenDescription(process, number, path, status, info, status_flags, scan.duplicated)
        )
    scan.indices[process.pid, number] = index
    locks = save_locks(scan.descriptions[index], process.pid, info, scan.files)
    return Descriptor(number, index, bool(flags & os.O_CLOEXEC), locks)


def _read_signal_owner(description: OpenDescription) -> tuple[int, int, int] | None:
    if (
        description.flags & os.O_PATH
        or description.number in description.owner.answers.ownerless_descriptors
    ):
        return None
    reply = fcntl.fcntl(description.descriptor, _F_GETOWN_EX, bytes(SIGNAL_OWNER.size))
    owner_type, owner_id = SIGNAL_OWNER.unpack(reply)
    signal_number = fcntl.fcntl(description.descriptor, fcntl.F_GETSIG)
    return (owner_type, owner_id, signal_number) if owner_id or signal_number else None
