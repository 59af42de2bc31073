"""Makes the threads of a restored process write those of its pages that differ from a section's."""

import errno
import struct

from xxhash import xxh3_128_digest

from tideover.native.functions import (
    add_atomically,
    allocate_on_stack,
    call_system,
    callback,
    clear_bytes,
    native,
)
from tideover.native.structures import (
    Array,
    Atomic,
    Int64Array,
    Structure,
    UInt8,
    get_fields,
    get_size,
)
from tideover.paging.kernel.capture_writer import NO_INDEX, IndexArray
from tideover.paging.kernel.compression import Bytes, expand_page
from tideover.paging.kernel.disk_reads import (
    DISK_READS_BYTES,
    MAX_READ_COUNT,
    DiskReads,
    add_disk_read,
    create_disk_reads,
    finish_disk_reads,
)
from tideover.paging.kernel.hashing import (
    DIGEST_BYTES,
    PAGE_BYTES,
    Digest,
    hash_page,
    is_same_digest,
)
from tideover.paging.kernel.store_io import get_packed_offset, transfer_all
from tideover.paging.slots import DISK_SLOT, MIN_PACKED, MISSING, SIZE_SHIFT, SLOT_MASK, ZEROS
from tideover.support.call_numbers import Call

# What a run's pages hold. Any other value is the address of their digests from `survey_pages`.
ZERO_CONTENT, FILE_CONTENT = 0, 1
# The descriptors of the process.
SECTION_DESCRIPTOR, TABLE_DESCRIPTOR, MEMORY_DESCRIPTOR, DISK_DESCRIPTOR = 0, 1, 2, 3
CLAIMED_PAGE_COUNT = 2048  # By one thread at a time.
_BLOCK_PAGE_COUNT = 512  # For one read of the residency.
_CACHED_PAGE_COUNT = 64  # So many pages are read from memory, and then hashed in the L2 cache.
_ZERO_FIRST_WORD: int
_ZERO_SECOND_WORD: int
_ZERO_FIRST_WORD, _ZERO_SECOND_WORD = struct.unpack("<2q", xxh3_128_digest(bytes(PAGE_BYTES)))
_PREAD64, _MADVISE, _MINCORE = int(Call.PREAD64), int(Call.MADVISE), int(Call.MINCORE)
_MADV_POPULATE_WRITE = 23
_PAGE_WORD_COUNT = PAGE_BYTES // 8
_EBADMSG = errno.EBADMSG


class ByteArray(Array[UInt8]):
    pass


class Word(Structure):
    """The compiler keeps a store to it, unlike a plain one or an atomic addition of 0."""

    value: Atomic[int]


class Run(Structure):
    """Pages at `address`, which have the positions from `first_page` in the section."""

    address: int
    page_count: int
    first_page: int
    content: int


class RestoreJob(Structure):
    """What the threads of one process share.

    Attributes:
        claimed_count: How many pages of the runs the threads have claimed.
        kept_count: How many pages had their content, and were not in new memory.
        missing_count: How many pages the store lacks. Each has an entry in the two arrays.
        error: The negated error number of any thread. It is `EBADMSG` for a wrong digest.
        section_offset: Of the section in its file.
        locations: The store's, for each digest.
        scratch: The free part of the memory that has `DISK_READS_BYTES` for each thread.
    """

    claimed_count: int
    kept_count: int
    missing_count: int
    error: int
    section_offset: int
    digest_count: int
    digests: int
    stored_indices: IndexArray
    sequence: IndexArray
    locations: Int64Array
    missing_addresses: Int64Array
    missing_indices: IndexArray
    scratch: int


class Read(Structure):
    """Consecutive pages of one file that have yet to be read, and the indices of their digests."""

    descriptor: int
    offset: int
    address: int
    page_count: int
    is_unpopulated: bool
    indices: IndexArray
    disk_reads: DiskReads


_RUN_BYTES, _READ_BYTES, _READ_INDEX_BYTES = get_size(Run), get_size(Read), 4 * _CACHED_PAGE_COUNT
_KEPT_OFFSET, _MISSING_OFFSET, _SCRATCH_OFFSET = (
    get_fields(RestoreJob)[name][0] for name in ("kept_count", "missing_count", "scratch")
)


@native
def _hash_kept_page(address: int, digest: Digest) -> None:
    """A write cancels the former process's MADV_FREE, after which the kernel may clear the page."""
    words, index = Int64Array(address), 0
    while index < _PAGE_WORD_COUNT and not words[index]:
        index += 1
    if index == _PAGE_WORD_COUNT:
        digest.first_word, digest.second_word = _ZERO_FIRST_WORD, _ZERO_SECOND_WORD
    else:
        Word(address + 8 * index).value = words[index]
        hash_page(address, digest)


@callback
def survey_pages(address: int, page_count: int, digests: int) -> int:
    """Write the digests of the resident pages into the zeroed array `digests`."""
    residency = ByteArray(allocate_on_stack(_BLOCK_PAGE_COUNT))
    for first in range(0, page_count, _BLOCK_PAGE_COUNT):
        start, count = address + first * PAGE_BYTES, min(_BLOCK_PAGE_COUNT, page_count - first)
        if call_system(_MINCORE, start, count * PAGE_BYTES, residency, 0, 0, 0) == 0:
            for index in range(count):
                if residency[index] & 1:
                    digest = Digest(digests + (first + index) * DIGEST_BYTES)
                    _hash_kept_page(start + index * PAGE_BYTES, digest)
    return 0


@native
def _clear_page(address: int) -> None:
    for index in range(_PAGE_WORD_COUNT // 8):
        clear_bytes(address + 64 * index, 64)


@native
def _finish_read(job: RestoreJob, read: Read) -> None:
    size, page_count = read.page_count * PAGE_BYTES, read.page_count
    read.page_count = 0
    if read.is_unpopulated and page_count > 1:  # This saves an exception for each page.
        call_system(_MADVISE, read.address, size, _MADV_POPULATE_WRITE, 0, 0, 0)
    error = transfer_all(_PREAD64, read.descriptor, read.address, size, read.offset)
    digest = Digest(allocate_on_stack(DIGEST_BYTES))
    for index in range(0 if error else page_count):
        hash_page(read.address + index * PAGE_BYTES, digest)
        if not is_same_digest(digest, Digest(job.digests + read.indices[index] * DIGEST_BYTES)):
            error = -_EBADMSG
    if error:
        job.error = error


@native
def _finish_disk_reads(job: RestoreJob, reads: DiskReads) -> None:
    page_count, digest = reads.count, Digest(allocate_on_stack(DIGEST_BYTES))
    error = finish_disk_reads(reads)
    for ordinal in range(0 if error else page_count):
        hash_page(reads.targets[ordinal], digest)
        if not is_same_digest(digest, Digest(job.digests + reads.tags[ordinal] * DIGEST_BYTES)):
            error = -_EBADMSG
    if error:
        job.error = error


@native
def _expand_page(job: RestoreJob, location: int, address: int, index: int) -> None:
    buffer, size = Bytes(allocate_on_stack(PAGE_BYTES)), (location >> SIZE_SHIFT) % PAGE_BYTES
    error = transfer_all(_PREAD64, MEMORY_DESCRIPTOR, buffer, size, get_packed_offset(location))
    digest = Digest(allocate_on_stack(DIGEST_BYTES))
    if not error:
        expand_page(buffer, size, Bytes(address))
        hash_page(address, digest)
        if not is_same_digest(digest, Digest(job.digests + index * DIGEST_BYTES)):
            error = -_EBADMSG
    if error:
        job.error = error


@native
def _write_page(job: RestoreJob, read: Read, address: int, index: int) -> None:
    """Write the page of the digest `index`, at the latest when both kinds of read finish."""
    descriptor = SECTION_DESCRIPTOR
    offset = job.section_offset + job.stored_indices[index] * PAGE_BYTES
    if job.stored_indices[index] == NO_INDEX:
        location = job.locations[index] if job.locations else MISSING
        if location == ZEROS:
            _clear_page(address)
            return
        if location == MISSING:
            position = add_atomically(job + _MISSING_OFFSET, 1)
            job.missing_addresses[position], job.missing_indices[position] = address, index
            return
        if location >= MIN_PACKED:
            _expand_page(job, location, address, index)
            return
        if location & DISK_SLOT:
            add_disk_read(read.disk_reads, location & SLOT_MASK, address, index)
            if read.disk_reads.count == MAX_READ_COUNT:
                _finish_disk_reads(job, read.disk_reads)
            return
        descriptor, offset = MEMORY_DESCRIPTOR, location * PAGE_BYTES
    size = read.page_count * PAGE_BYTES
    is_adjacent = address == read.address + size and offset == read.offset + size
    if not is_adjacent or descriptor != read.descriptor or read.page_count >= _CACHED_PAGE_COUNT:
        _finish_read(job, read)
        read.descriptor, read.offset, read.address = descriptor, offset, address
    read.indices[read.page_count] = index
    read.page_count += 1


@native
def _has_content(job: RestoreJob, run: Run, page: int, index: int) -> bool:
    """Return whether `page` of the run has the digest `index`, which may be `NO_INDEX`."""
    if run.content == ZERO_CONTENT or run.content == FILE_CONTENT:
        return run.content == ZERO_CONTENT and index == NO_INDEX
    digest = Digest(run.content + page * DIGEST_BYTES)
    if not digest.first_word | digest.second_word:  # The survey has not got so far.
        digest = Digest(allocate_on_stack(DIGEST_BYTES))
        _hash_kept_page(run.address + page * PAGE_BYTES, digest)
    if index == NO_INDEX:
        return digest.first_word == _ZERO_FIRST_WORD and digest.second_word == _ZERO_SECOND_WORD
    return is_same_digest(digest, Digest(job.digests + index * DIGEST_BYTES))


@native
def _restore_pages(job: RestoreJob, read: Read, run: Run, start: int, end: int) -> None:
    kept_count = 0
    read.is_unpopulated = run.content == ZERO_CONTENT
    for page in range(start, end):
        address, index = run.address + page * PAGE_BYTES, job.sequence[run.first_page + page]
        if index != NO_INDEX and index >= job.digest_count:
            job.error = -_EBADMSG
        elif _has_content(job, run, page, index):
            kept_count += 1
        elif index == NO_INDEX:
            _clear_page(address)
        else:
            _write_page(job, read, address, index)
    _finish_read(job, read)
    if run.content != ZERO_CONTENT:
        add_atomically(job + _KEPT_OFFSET, kept_count)


@callback
def restore_own_pages(job: RestoreJob, runs: int, run_count: int) -> int:
    """Write a share of `runs`. The claims count the pages of all runs in sequence."""
    read = Read(allocate_on_stack(_READ_BYTES))
    read.indices = IndexArray(allocate_on_stack(_READ_INDEX_BYTES))
    read.descriptor = read.offset = read.address = read.page_count = 0
    scratch = add_atomically(job + _SCRATCH_OFFSET, DISK_READS_BYTES)
    read.disk_reads = create_disk_reads(scratch, DISK_DESCRIPTOR)
    start = end = run_start = 0
    for run_index in range(run_count):
        run = Run(runs + run_index * _RUN_BYTES)
        run_end = run_start + run.page_count
        while not job.error:
            if start == end:
                start = add_atomically(job, CLAIMED_PAGE_COUNT)
                end = start + CLAIMED_PAGE_COUNT
            if start >= run_end:
                break
            _restore_pages(job, read, run, start - run_start, min(end, run_end) - run_start)
            start = min(end, run_end)
        run_start = run_end
    _finish_disk_reads(job, read.disk_reads)
    return 0


@callback
def restore_missing_pages(job: RestoreJob) -> int:
    """Write the pages that were missing, with new `locations`. Any that still are stay listed."""
    read = Read(allocate_on_stack(_READ_BYTES))
    read.indices = IndexArray(allocate_on_stack(_READ_INDEX_BYTES))
    read.descriptor = read.offset = read.address = read.page_count = 0
    read.is_unpopulated = False
    read.disk_reads = create_disk_reads(job.scratch - DISK_READS_BYTES, DISK_DESCRIPTOR)
    count, job.missing_count = job.missing_count, 0
    for position in range(count):
        _write_page(job, read, job.missing_addresses[position], job.missing_indices[position])
    _finish_read(job, read)
    _finish_disk_reads(job, read.disk_reads)
    return 0
