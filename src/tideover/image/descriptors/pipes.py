"""Pipes and FIFOs, with their unread data."""

import fcntl
import os
import select
import socket
import stat
from collections import defaultdict

from tideover.errors import RetryError
from tideover.image.contents import open_descriptor
from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, poll_events
from tideover.image.errors import refuse_object
from tideover.image.files import InodeKey, get_descriptor_path
from tideover.image.records import PipeEnd
from tideover.image.state import Restoration
from tideover.support import procfs
from tideover.support.libc import Call, call_kernel

_MAX_TEE_BYTES = 1 << 30
_SOCKET_BUFFER_BYTES = 32 << 10  # A Unix socket keeps this many in contiguous pages, if it can.


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return stat.S_ISFIFO(description.status.st_mode)


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[PipeEnd]:
    keys = [(item.status.st_dev, item.status.st_ino) for item in descriptions]
    written_keys = {
        key
        for key, item in zip(keys, descriptions, strict=True)
        if item.flags & os.O_ACCMODE != os.O_RDONLY
    }
    indices: dict[InodeKey, int] = {}
    ends = []
    for key, item in zip(keys, descriptions, strict=True):
        if item.flags & os.O_DIRECT:
            refuse_object(item.label, "a pipe in packet mode (O_DIRECT)")
        capacity = fcntl.fcntl(item.descriptor, fcntl.F_GETPIPE_SZ)
        data = b"" if key in indices else _peek_data(item.descriptor, capacity)
        if len(data) > capacity and len(data) > (max_bytes := _read_max_capacity()):
            raise RetryError(
                f"{item.label} has a pipe with {len(data)} unread bytes, and fs.pipe-max-size is"
                f" {max_bytes}"
            )
        end = PipeEnd(indices.setdefault(key, len(indices)), capacity, data)
        if item.path.startswith(b"/"):
            end.file = inspection.files.add_file(item.link_path, item.path, item.status, 0)
            is_hung_up = poll_events(item.descriptor) & select.POLLHUP
            end.awaits_first_writer = key not in written_keys and not is_hung_up
        ends.append(end)
    return ends


def restore_descriptions(ends: list[tuple[int, PipeEnd]], restoration: Restoration) -> list[int]:
    indices_by_pipe: dict[int, list[int]] = defaultdict(list)
    for index, (_, end) in enumerate(ends):
        indices_by_pipe[end.pipe].append(index)
    descriptors: dict[int, int] = {}
    for indices in indices_by_pipe.values():
        pipe_ends = [ends[index] for index in indices]
        descriptors.update(zip(indices, _restore_pipe(pipe_ends, restoration), strict=True))
    return [descriptors[index] for index in range(len(ends))]


def _restore_pipe(ends: list[tuple[int, PipeEnd]], restoration: Restoration) -> list[int]:
    first_end = ends[0][1]
    if first_end.file is None:
        reader, writer = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    else:
        reader = restoration.files.open_file(first_end.file, os.O_RDONLY | os.O_NONBLOCK)
        writer = os.open(get_descriptor_path(reader), os.O_WRONLY | os.O_NONBLOCK)
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, first_end.capacity)
    if len(first_end.data) > first_end.capacity:
        _splice_data(writer, first_end.data)
    elif first_end.data:
        byte_count = os.write(writer, first_end.data)
        assert byte_count == len(first_end.data)
    original_ends = {os.O_RDONLY: reader, os.O_WRONLY: writer}

    def open_end(flags: int, end: PipeEnd) -> int:
        if not end.awaits_first_writer and flags & os.O_ACCMODE in original_ends:
            return os.dup(original_ends.pop(flags & os.O_ACCMODE))
        return os.open(get_descriptor_path(reader), flags & os.O_ACCMODE | os.O_NONBLOCK)

    # A reader reports a hang-up only if a writer was there at or after its open.
    descriptors = [-1 if end.awaits_first_writer else open_end(flags, end) for flags, end in ends]
    os.close(writer)
    for index, (flags, end) in enumerate(ends):
        if end.awaits_first_writer:
            descriptors[index] = open_end(flags, end)
    os.close(reader)
    return descriptors


def _read_max_capacity() -> int:
    return int(procfs.read_file("/proc/sys/fs/pipe-max-size"))


def _splice_data(writer: int, data: bytes) -> None:
    """A pipe's capacity counts buffers, and those that come from a socket can exceed a page.

    If this node's buffers are smaller than the program's were, the pipe grows and loses nothing.
    """
    sender, receiver = socket.socketpair()
    with sender, receiver:
        for start in range(0, len(data), _SOCKET_BUFFER_BYTES):
            sender.sendall(part := data[start : start + _SOCKET_BUFFER_BYTES])
            remaining_count = len(part)
            while remaining_count:
                try:
                    remaining_count -= os.splice(receiver.fileno(), writer, remaining_count)
                except BlockingIOError:
                    capacity = fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)
                    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 2 * capacity)


def _peek_data(descriptor: int, capacity: int) -> bytes:
    copy_reader, copy_writer = os.pipe()
    try:
        fcntl.fcntl(copy_writer, fcntl.F_SETPIPE_SZ, capacity)
        with open_descriptor(
            get_descriptor_path(descriptor), os.O_RDONLY | os.O_NONBLOCK
        ) as reader:
            flags = os.SPLICE_F_NONBLOCK
            byte_count = call_kernel(Call.TEE, reader, copy_writer, _MAX_TEE_BYTES, flags)
        return os.read(copy_reader, byte_count) if byte_count else b""
    except BlockingIOError:
        return b""
    finally:
        os.close(copy_reader)
        os.close(copy_writer)
