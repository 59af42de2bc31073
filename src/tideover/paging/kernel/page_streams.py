"""Moves pages between the page store and a blocking socket, in the conventions of `store_io`.

The pages of an order travel in frames. A frame has two 32-bit words, its page count and its packed
size, and then its pages. They are plain if that size is 0. Otherwise each has a 16-bit size and as
many bytes, which are compressed unless they are a whole page.
"""

import errno
import socket

from tideover.native.functions import (
    allocate_on_stack,
    call_system,
    callback,
    copy_bytes,
    fence_memory,
    native,
    stream_line,
)
from tideover.native.structures import Atomic, Int64Array, Structure
from tideover.paging.kernel.compression import Bytes, HalfWords, Words, compress_page, expand_page
from tideover.paging.kernel.hashing import LINE_BYTES
from tideover.paging.kernel.store_io import (
    SCRATCH_PAGES,
    Files,
    copy_run,
    has_digest,
    is_in_memory,
    measure_run,
    transfer_all,
)
from tideover.paging.slots import DISK_SLOT, PAGE_BYTES, SLOT_MASK
from tideover.support.call_numbers import Call

RECEIVED_CORRUPT = 1 << 16
"""The result of `receive_pages` for a wrong digest. A smaller positive one is the disk's error."""

PACKED_FRAME_PAGES = 64
_HEADER_BYTES, _SIZE_BYTES = 8, 2
FRAME_BUFFER_BYTES = _HEADER_BYTES + PACKED_FRAME_PAGES * (_SIZE_BYTES + PAGE_BYTES)
# The link has this much to send while a frame is compressed, so compression never leaves it idle.
MIN_BACKLOG_BYTES = 128 << 10
# After a frame that shrinks by less than a fifth, this many frames are plain.
_SKIPPED_FRAME_COUNT = 4
_MAX_PACKED_BYTES = PAGE_BYTES * 7 // 8
# Received pages are hashed while they are in the L2 cache.
_RECEIVED_RUN_PAGES = 64
# A shorter run is copied into the socket, together with its neighbours.
_MIN_SENDFILE_PAGES = 8
_SENDFILE, _SENDTO, _RECVFROM = int(Call.SENDFILE), int(Call.SENDTO), int(Call.RECVFROM)
_PWRITE, _IOCTL = int(Call.PWRITE64), int(Call.IOCTL)
_SIOCOUTQNSD = 0x894B  # The bytes of a socket that are not sent yet. See linux/sockios.h.
_MSG_WAITALL, _MSG_MORE = int(socket.MSG_WAITALL), int(socket.MSG_MORE)
_EINTR, _ENODATA, _EPROTO = errno.EINTR, errno.ENODATA, errno.EPROTO


class Stream(Structure):
    """One end of a connection.

    Attributes:
        scratch: The address of a scratch buffer.
        buffer: That of `FRAME_BUFFER_BYTES`.
        min_backlog_bytes: The sender compresses while the socket has as many unsent bytes, and
            never if this is negative. Another thread may change it.
        skipped_count: The frames that the sender has yet to leave plain.
        remaining_count: The pages of the receiver's frame that it has yet to take.
        packed_bytes: The packed size of that frame, and `packed_offset` that of its next page.
        saved_bytes: The total by which the received frames were smaller than their pages.
    """

    descriptor: int
    scratch: int
    buffer: int
    min_backlog_bytes: Atomic[int]
    skipped_count: int
    remaining_count: int
    packed_bytes: int
    packed_offset: int
    saved_bytes: int


@native
def _send_memory_run(files: Files, descriptor: int, location: int, page_count: int) -> int:
    offset = Int64Array(allocate_on_stack(8))
    offset[0], end = location * PAGE_BYTES, (location + page_count) * PAGE_BYTES
    while offset[0] < end:
        size = end - offset[0]
        result = call_system(_SENDFILE, descriptor, files.memory_descriptor, offset, size, 0, 0)
        if result <= 0 and result != -_EINTR:
            return result if result else -_ENODATA
    return 0


@native
def _send_plain_pages(
    files: Files, descriptor: int, locations: Int64Array, count: int, scratch: int
) -> int:
    position, gathered_count = 0, 0
    while position < count:
        location, run = locations[position], measure_run(locations, position, count)
        is_direct = is_in_memory(location) and run >= _MIN_SENDFILE_PAGES
        if not is_direct:
            run = min(run, SCRATCH_PAGES - gathered_count)
            copy_run(files, location, run, scratch + gathered_count * PAGE_BYTES)
            gathered_count += run
        position += run
        if is_direct or position == count or gathered_count == SCRATCH_PAGES:
            size, gathered_count = gathered_count * PAGE_BYTES, 0
            error = transfer_all(_SENDTO, descriptor, scratch, size, 0)
            if error:
                return error
        error = _send_memory_run(files, descriptor, location, run) if is_direct else 0
        if error:
            return error
    return 0


@native
def _is_compression_due(stream: Stream) -> bool:
    min_bytes = stream.min_backlog_bytes
    if min_bytes < 0 or stream.skipped_count:
        stream.skipped_count = max(0, stream.skipped_count - 1)
        return False
    backlog = Words(allocate_on_stack(8))
    backlog[0] = 0
    call_system(_IOCTL, stream.descriptor, _SIOCOUTQNSD, backlog, 0, 0, 0)
    return backlog[0] >= min_bytes


@native
def _pack_frame(files: Files, stream: Stream, locations: Int64Array, count: int) -> int:
    """Write the pages behind the header in the stream's buffer, and return their size."""
    position, end = 0, stream.buffer + _HEADER_BYTES
    while position < count:
        location, run = locations[position], measure_run(locations, position, count)
        address = files.memory_address + location * PAGE_BYTES
        if not is_in_memory(location):
            address = stream.scratch
            copy_run(files, location, run, address)
        for page in range(address, address + run * PAGE_BYTES, PAGE_BYTES):
            size = compress_page(Bytes(page), Bytes(end + _SIZE_BYTES), _MAX_PACKED_BYTES)
            if not size:
                size = PAGE_BYTES
                copy_bytes(end + _SIZE_BYTES, page, size)
            HalfWords(end)[0] = size
            end += _SIZE_BYTES + size
        position += run
    return end - stream.buffer - _HEADER_BYTES


@callback
def send_pages(files: Files, stream: Stream, locations: Int64Array, count: int) -> int:
    """Write frames to the socket, which may read the pages' slots later.

    A page that cannot be read is sent with other bytes, which the receiver's hash detects.
    """
    position, header = 0, Words(stream.buffer)
    while position < count:
        first = Int64Array(locations + 8 * position)
        page_count, size = min(count - position, SCRATCH_PAGES), 0
        if _is_compression_due(stream):
            page_count = min(page_count, PACKED_FRAME_PAGES)
            size = _pack_frame(files, stream, first, page_count)
            if 5 * size > 4 * page_count * PAGE_BYTES:
                stream.skipped_count = _SKIPPED_FRAME_COUNT
        header[0], header[1] = page_count, size
        flags = 0 if size else _MSG_MORE
        error = transfer_all(_SENDTO, stream.descriptor, header, _HEADER_BYTES + size, flags)
        if not (error or size):
            error = _send_plain_pages(files, stream.descriptor, first, page_count, stream.scratch)
        if error:
            return error
        position += page_count
    return 0


@native
def _start_frame(stream: Stream) -> int:
    header = Words(stream.buffer)
    error = transfer_all(_RECVFROM, stream.descriptor, header, _HEADER_BYTES, _MSG_WAITALL)
    if error:
        return error
    stream.remaining_count, stream.packed_bytes, stream.packed_offset = header[0], header[1], 0
    if not stream.remaining_count or stream.packed_bytes > FRAME_BUFFER_BYTES:
        return -_EPROTO
    if stream.packed_bytes:
        stream.saved_bytes += stream.remaining_count * PAGE_BYTES - stream.packed_bytes
    size = stream.packed_bytes
    return transfer_all(_RECVFROM, stream.descriptor, stream.buffer, size, _MSG_WAITALL)


@native
def _unpack_page(stream: Stream, target: int) -> int:
    start = stream.packed_offset + _SIZE_BYTES
    if start > stream.packed_bytes:
        return -_EPROTO
    size = HalfWords(stream.buffer + stream.packed_offset)[0]
    stream.packed_offset = start + size
    if stream.packed_offset > stream.packed_bytes:
        return -_EPROTO
    if size == PAGE_BYTES:
        copy_bytes(target, stream.buffer + start, PAGE_BYTES)
    elif not expand_page(Bytes(stream.buffer + start), size, Bytes(target)):
        return -_EPROTO
    return 0


@native
def _fill_scratch(stream: Stream, count: int) -> int:
    """Take the next `count` pages from the frames."""
    position = 0
    while position < count:
        error = 0 if stream.remaining_count else _start_frame(stream)
        if error:
            return error
        target, run = stream.scratch + position * PAGE_BYTES, 1
        if stream.packed_bytes:
            error = _unpack_page(stream, target)
        else:
            run = min(count - position, stream.remaining_count)
            size = run * PAGE_BYTES
            error = transfer_all(_RECVFROM, stream.descriptor, target, size, _MSG_WAITALL)
        if error:
            return error
        stream.remaining_count -= run
        position += run
    return 0


@native
def _store_page(target: int, source: int) -> None:
    """Copy past the caches, which the ranks need."""
    for offset in range(0, PAGE_BYTES, LINE_BYTES):
        stream_line(target + offset, source + offset)


@callback
def receive_pages(files: Files, stream: Stream, slots: Int64Array, digests: int, count: int) -> int:
    """Read pages from the socket into `slots`, and verify them."""
    position, scratch = 0, stream.scratch
    while position < count:
        slot = slots[position]
        is_for_disk, run = slot & DISK_SLOT != 0, 1
        if is_for_disk:
            run = measure_run(slots, position, min(count, position + SCRATCH_PAGES))
        else:
            max_run = min(count - position, _RECEIVED_RUN_PAGES)
            while run < max_run and not slots[position + run] & DISK_SLOT:
                run += 1
        error = _fill_scratch(stream, run)
        if error:
            return error
        for page in range(run):
            address = scratch + page * PAGE_BYTES
            if not has_digest(address, Int64Array(digests + 16 * (position + page))):
                return RECEIVED_CORRUPT
            if not is_for_disk:
                _store_page(files.memory_address + slots[position + page] * PAGE_BYTES, address)
        if is_for_disk:
            offset = (slot & SLOT_MASK) * PAGE_BYTES
            error = transfer_all(_PWRITE, files.disk_descriptor, scratch, run * PAGE_BYTES, offset)
            if error:
                return -error
        position += run
    fence_memory()
    return 0
