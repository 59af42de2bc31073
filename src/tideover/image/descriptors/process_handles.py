"""Descriptors of pidfd_open(2)."""

import os

from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, get_field
from tideover.image.records import ProcessHandle
from tideover.image.state import Restoration
from tideover.support.libc import Call, call_kernel

_PIDFD_THREAD = os.O_EXCL


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return description.path == b"anon_inode:[pidfd]" or description.path.startswith(b"pidfd:")


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[ProcessHandle]:
    pids = [int(get_field(item.info, "Pid")) for item in descriptions]
    return [ProcessHandle(pid if pid > 0 else None) for pid in pids]


def restore_descriptions(
    handles: list[tuple[int, ProcessHandle]], restoration: Restoration
) -> list[int]:
    return [
        _open_reaped_process()
        if handle.pid is None
        else call_kernel(Call.PIDFD_OPEN, handle.pid, flags & _PIDFD_THREAD)
        for flags, handle in handles
    ]


def _open_reaped_process() -> int:
    pid = os.fork()
    if pid == 0:
        os._exit(0)
    descriptor = call_kernel(Call.PIDFD_OPEN, pid, 0)
    os.waitpid(pid, 0)
    return descriptor
