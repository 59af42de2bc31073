"""Regular files, directories, the devices without state, and descriptors of `O_PATH`."""

import ctypes
import os
import stat

from tideover.errors import RetryError
from tideover.image.contents import open_descriptor
from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, get_field
from tideover.image.files import KERNEL_DIRECTORIES, get_descriptor_path
from tideover.image.records import OpenFile
from tideover.image.state import Restoration
from tideover.support.libc import Call, call_kernel
from tideover.tracing.process_statistics import STATISTICS_PATH

# /dev/null, zero, full, random and urandom.
_STATELESS_DEVICES = {os.makedev(1, minor) for minor in (3, 5, 7, 8, 9)}
_READ_BYTES = 4096


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    mode = description.status.st_mode
    return description.path.startswith(b"/") and (
        stat.S_ISREG(mode)
        or stat.S_ISDIR(mode)
        or bool(description.flags & os.O_PATH)
        or (stat.S_ISCHR(mode) and description.status.st_rdev in _STATELESS_DEVICES)
    )


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[OpenFile]:
    states = []
    for item in descriptions:
        position = _save_position(item, inspection)
        index = inspection.files.add_file(
            item.link_path, item.path, item.status, item.owner.section
        )
        states.append(OpenFile(index, position))
    return states


def restore_descriptions(states: list[tuple[int, OpenFile]], restoration: Restoration) -> list[int]:
    descriptors = []
    for flags, state in states:
        descriptors.append(descriptor := restoration.files.open_file(state.file, flags))
        if state.position:
            os.lseek(descriptor, state.position, os.SEEK_SET)
    return descriptors


def read_to_end(descriptor: int) -> None:
    """Restore a position of None. Call once all tables are complete, which /proc/PID/fd lists."""
    is_directory = stat.S_ISDIR(os.fstat(descriptor).st_mode)
    while _read_entries(descriptor) if is_directory else os.read(descriptor, _READ_BYTES):
        pass


def _save_position(description: OpenDescription, inspection: DescriptorInspection) -> int | None:
    position, path = int(get_field(description.info, "pos")), description.path
    if inspection.files.is_on_mount(description.status.st_dev):
        return position
    is_directory = stat.S_ISDIR(description.status.st_mode)
    if path.startswith(KERNEL_DIRECTORIES):
        # The kernel generates these files, and would not continue with the same text.
        is_read = position and not is_directory
        is_unread_status = not position and STATISTICS_PATH.fullmatch(path)  # It must be corrected.
        is_unfinished = is_unread_status or (is_read and not _is_at_end(description, position))
        if is_unfinished or not os.path.lexists(path):
            raise RetryError(f"{description.label} is reading {os.fsdecode(path)}")
        if is_read:
            return None
    if not position or not is_directory:
        return position
    with open_descriptor(get_descriptor_path(description.descriptor), os.O_RDONLY) as descriptor:
        os.lseek(descriptor, position, os.SEEK_SET)
        if description.status.st_nlink and _read_entries(descriptor):
            raise RetryError(f"{description.label} is listing the directory {os.fsdecode(path)}")
    return None if description.status.st_nlink else 0


def _is_at_end(description: OpenDescription, position: int) -> bool:
    """A read into an unmapped address fails if there is more text, and consumes none."""
    try:
        return call_kernel(Call.PREAD64, description.descriptor, None, 1, position) == 0
    except OSError:
        return False


def _read_entries(descriptor: int) -> int:
    buffer = ctypes.create_string_buffer(_READ_BYTES)
    return call_kernel(Call.GETDENTS64, descriptor, buffer, _READ_BYTES)
