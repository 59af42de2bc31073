"""Makes the threads of a frozen process write its own pages into a section."""

import errno
import socket

from tideover.native.functions import (
    add_atomically,
    allocate_on_stack,
    call_system,
    callback,
    native,
)
from tideover.native.libc import SocketMessage
from tideover.native.structures import (
    Inline,
    Int32Array,
    Int64Array,
    Structure,
    get_fields,
    get_size,
)
from tideover.paging.kernel.capture_writer import (
    Writer,
    WriterDescriptors,
    WriterSettings,
    close_writer,
    open_writer,
    write_pages,
)
from tideover.paging.kernel.hashing import LINE_BYTES, PAGE_BYTES
from tideover.paging.kernel.system_calls import close_descriptor
from tideover.support.call_numbers import Call

CLAIMED_PAGE_COUNT = 4096  # By one thread at a time.
RUN_WORD_COUNT = 3  # The address, the count of pages, and the first one's index in the section.
_RECVMSG, _MSG_DONTWAIT, _EMFILE = int(Call.RECVMSG), int(socket.MSG_DONTWAIT), errno.EMFILE
_DESCRIPTOR_COUNT, _CONTROL_HEADER_BYTES = len(get_fields(WriterDescriptors)), socket.CMSG_LEN(0)
_CONTROL_BYTES = socket.CMSG_SPACE(4 * _DESCRIPTOR_COUNT)
_WRITER_BYTES, _MESSAGE_BYTES = get_size(Writer), get_size(SocketMessage)
_BUFFER_BYTES = PAGE_BYTES + LINE_BYTES


class CaptureJob(Structure):
    """What the threads of one process share.

    Attributes:
        claimed_count: How many pages of the runs the threads have claimed.
        error: The negated error number of any thread.
        receiver: A socket with one message of `WriterDescriptors` for each thread.
        sender: Its peer. The last of `remaining_thread_count` closes both.
    """

    claimed_count: int
    remaining_thread_count: int
    error: int
    receiver: int
    sender: int
    settings: Inline[WriterSettings]


_REMAINING_OFFSET = get_fields(CaptureJob)["remaining_thread_count"][0]


@native
def _receive_descriptors(receiver: int, control: int) -> int:
    """Return how many descriptors follow the header in `control`."""
    message = SocketMessage(allocate_on_stack(_MESSAGE_BYTES))
    message.name = message.name_size = message.parts = message.part_count = message.flags = 0
    message.control, message.control_size = control, _CONTROL_BYTES
    if (
        call_system(_RECVMSG, receiver, message, _MSG_DONTWAIT, 0, 0, 0) < 0
        or not message.control_size
    ):
        return 0
    return (Int64Array(control)[0] - _CONTROL_HEADER_BYTES) // 4


@native
def _write_claimed_pages(job: CaptureJob, writer: Writer, runs: Int64Array, run_count: int) -> None:
    """The claims count the pages of all runs in sequence."""
    start = end = run_start = 0
    for offset in range(0, run_count * RUN_WORD_COUNT, RUN_WORD_COUNT):
        run_end = run_start + runs[offset + 1]
        while not writer.error:
            if start == end:
                start = add_atomically(job, CLAIMED_PAGE_COUNT)
                end = start + CLAIMED_PAGE_COUNT
            if start >= run_end:
                break
            skipped_count, page_count = start - run_start, min(end, run_end) - start
            address, index = (
                runs[offset] + skipped_count * PAGE_BYTES,
                runs[offset + 2] + skipped_count,
            )
            write_pages(writer, address, page_count, index)
            start += page_count
        run_start = run_end


@callback
def write_own_pages(job: CaptureJob, runs: Int64Array, run_count: int) -> int:
    """Write a share of `runs`. The process keeps no descriptor or mapping of this call."""
    control = allocate_on_stack(_CONTROL_BYTES)
    descriptor_count, error = _receive_descriptors(job.receiver, control), -_EMFILE
    if descriptor_count == _DESCRIPTOR_COUNT:
        writer = Writer(allocate_on_stack(_WRITER_BYTES))
        writer.settings = job.settings
        writer.descriptors = WriterDescriptors(control + _CONTROL_HEADER_BYTES)
        writer.buffer = allocate_on_stack(_BUFFER_BYTES) + LINE_BYTES - 1 & -LINE_BYTES
        open_writer(writer)
        _write_claimed_pages(job, writer, runs, run_count)
        error = close_writer(writer)
    for index in range(descriptor_count):
        close_descriptor(Int32Array(control + _CONTROL_HEADER_BYTES)[index])
    if error:
        job.error = error
    if add_atomically(job + _REMAINING_OFFSET, -1) == 1:
        close_descriptor(job.receiver)
        close_descriptor(job.sender)
    return 0
