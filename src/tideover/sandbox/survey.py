"""Lists and hashes the memory that ended ranks have left, while their next sandbox is prepared."""

import mmap
from collections.abc import Iterator, Sequence

from tideover.image.context import RetainedMapping
from tideover.image.retention import DIGEST_ADDRESSES, is_keepable
from tideover.image.vdso import is_vdso_part, is_whole_vdso
from tideover.paging.kernel.hashing import DIGEST_BYTES, PAGE_BYTES
from tideover.paging.kernel.restore_job import survey_pages
from tideover.sandbox.namespaces import CLONE_NEWTIME
from tideover.support import procfs
from tideover.support.alignment import round_up
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess, run_batches

# A slice takes about 1 ms for each process, far more than its start by the tracer.
_SLICE_BYTES_PER_PROCESS = 8 << 20
_MAP_FIXED, _MAP_NORESERVE, _MADV_GUARD_REMOVE, _PR_SET_DUMPABLE = 0x10, 0x4000, 103, 4


def prepare_survey(retainer: StoppedProcess) -> list[RetainedMapping] | None:
    """Return the vDSO and the keepable mappings, with zeroed digests, or None for a bad vDSO."""
    batch = CallBatch()
    add_namespace_calls(batch, retainer.pid, CLONE_NEWTIME)  # No rank can still be writing.
    batch.add_call(Call.PRCTL, _PR_SET_DUMPABLE, 1)
    retainer.leader.run_batch(batch)
    mappings = procfs.read_mappings(retainer.pid, has_flags=True)
    if not is_whole_vdso(mappings):
        return None
    batch, retained, address = CallBatch(), [], DIGEST_ADDRESSES.start
    for mapping in mappings:
        size = (mapping.end - mapping.start) // PAGE_BYTES * DIGEST_BYTES
        if is_keepable(mapping) and address + size <= DIGEST_ADDRESSES.stop:
            # mincore(2) counts a guard as resident.
            batch.add_optional_call(
                Call.MADVISE, mapping.start, mapping.end - mapping.start, _MADV_GUARD_REMOVE
            )
            retained.append(RetainedMapping(mapping, address))
            address += size
        elif is_vdso_part(mapping):
            retained.append(RetainedMapping(mapping, 0))
    size = round_up(address + 1 - DIGEST_ADDRESSES.start, PAGE_BYTES)
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED | _MAP_NORESERVE
    batch.add_call(
        Call.MMAP, DIGEST_ADDRESSES.start, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0
    )
    retainer.leader.run_batch(batch)
    return retained


def add_namespace_calls(batch: CallBatch, pid: int, flags: int) -> None:
    """Close all descriptors, and enter the namespaces `flags` of process `pid`.

    The kernel refuses a time namespace while any other process shares the address space.
    """
    batch.add_call(Call.CLOSE_RANGE, 0, 0xFFFF_FFFF, 0)
    batch.add_call(Call.PIDFD_OPEN, pid, 0)
    batch.add_call(Call.SETNS, 0, flags)
    batch.add_call(Call.CLOSE, 0)


def hash_slices(
    retainers: Sequence[tuple[StoppedProcess, list[RetainedMapping]]],
) -> Iterator[bool]:
    """Hash a part of each retainer's memory in each iteration. A restore hashes what is left."""
    slice_bytes = _SLICE_BYTES_PER_PROCESS * len(retainers)
    sources = {process: _create_batches(mappings, slice_bytes) for process, mappings in retainers}
    while pairs := [
        (process.leader, batch)
        for process, source in sources.items()
        if (batch := next(source, None))
    ]:
        run_batches(pairs)
        yield True


def _create_batches(mappings: list[RetainedMapping], slice_bytes: int) -> Iterator[CallBatch]:
    batch, free_bytes = CallBatch(), slice_bytes
    for mapping, digests_address in mappings:
        address = mapping.start
        while digests_address and address < mapping.end:
            page_count = min(mapping.end - address, free_bytes) // PAGE_BYTES
            batch.add_function_call(survey_pages, address, page_count, digests_address)
            address += page_count * PAGE_BYTES
            digests_address += page_count * DIGEST_BYTES
            if not (free_bytes := free_bytes - page_count * PAGE_BYTES):
                yield batch
                batch, free_bytes = CallBatch(), slice_bytes
    yield batch
