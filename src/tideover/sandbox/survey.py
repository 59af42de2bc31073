"""Lists and hashes the memory that ended ranks have left, while their next sandbox is prepared."""

import mmap
import re
import struct
from array import array
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from tideover.image.context import RetainedMapping
from tideover.image.memory import add_unmap_calls
from tideover.image.retention import DIGEST_ADDRESSES
from tideover.image.vdso import is_vdso_part, is_whole_vdso
from tideover.paging.kernel.hashing import DIGEST_BYTES, PAGE_BYTES
from tideover.paging.kernel.process_scan import BUFFER_BYTES, scan_memory
from tideover.paging.kernel.restore_job import survey_pages
from tideover.sandbox.namespaces import CLONE_NEWTIME
from tideover.support import procfs
from tideover.support.libc import Call
from tideover.tracing.batch import DATA_ADDRESS, CallBatch
from tideover.tracing.queries import BARRIER_REGISTRATIONS
from tideover.tracing.stopped import StoppedProcess, run_batches

# A slice takes about 1 ms for each process, far more than its start by the tracer.
_SLICE_BYTES_PER_PROCESS = 8 << 20
_MAP_FIXED, _MAP_NORESERVE, _MADV_GUARD_REMOVE, _PR_SET_DUMPABLE = 0x10, 0x4000, 103, 4
_OUTPUT, _OUTPUT_BYTES = struct.Struct("3q"), 4 << 20
_BUFFER_ADDRESS = DATA_ADDRESS + BUFFER_BYTES
_OUTPUT_ADDRESSES = [_BUFFER_ADDRESS + 2 * BUFFER_BYTES + item * _OUTPUT_BYTES for item in range(2)]
_PRIVATE_DATA = re.compile(rb"\S+ rw-p \S+ 00:00 0 ")


class Findings(NamedTuple):
    """`mappings` are the vDSO and the keepable ones. `barrier_commands` cannot be undone."""

    mappings: list[RetainedMapping]
    barrier_commands: set[int]


def inspect_retainers(retainers: Sequence[StoppedProcess]) -> dict[StoppedProcess, Findings]:
    """Reset each address space, unmap what cannot be kept, and return those that are usable."""
    query = CallBatch()
    outputs = [query.add_data(_OUTPUT.pack(item, _OUTPUT_BYTES, 0)) for item in _OUTPUT_ADDRESSES]
    query.add_call(Call.PRCTL, _PR_SET_DUMPABLE, 1)
    query.add_call(Call.MUNLOCKALL)
    paths = (b"/proc/self/smaps", b"/proc/self/pagemap")
    barriers = {
        query.add_call(Call.MEMBARRIER, key): value for key, value in BARRIER_REGISTRATIONS.items()
    }
    batches = {retainer: query.copy() for retainer in retainers}
    for retainer, batch in batches.items():
        add_namespace_calls(batch, retainer.pid, CLONE_NEWTIME)  # No rank can still be writing.
        batch.add_function_call(scan_memory, *paths, _BUFFER_ADDRESS, *outputs)
    run_batches(((retainer.leader, batch) for retainer, batch in batches.items()), check=False)
    findings, preparations = {}, []
    for retainer, batch in batches.items():
        if any(result < 0 for index, result in enumerate(batch.results) if index not in barriers):
            continue
        sizes = (_OUTPUT.unpack(batch.get_data(output, _OUTPUT.size))[2] for output in outputs)
        text, ranges = map(retainer.read_memory, _OUTPUT_ADDRESSES, sizes)
        if vdso := _find_vdso(text):
            preparations.append((retainer.leader, preparation := CallBatch()))
            mappings = _allocate_digests(_list_keepable(text, ranges), preparation)
            add_unmap_calls(preparation, [(item.start, item.end) for item, _ in mappings + vdso])
            commands = {value for index, value in barriers.items() if not batch.results[index]}
            findings[retainer] = Findings(mappings + vdso, commands)
    run_batches(preparations)
    return findings


def _parse_line(line: bytes) -> procfs.Mapping:
    header, flags = line.split(b"\0")
    return procfs.parse_mapping(header, flags=flags)


def _list_keepable(text: bytes, ranges: bytes) -> list[procfs.Mapping]:
    """Return the anonymous mappings with pages, given the outputs of `scan_memory`."""
    lines, indices = text.split(b"\n"), dict.fromkeys(array("q", ranges)[::4])
    return [_parse_line(lines[index]) for index in indices if _PRIVATE_DATA.match(lines[index])]


def _find_vdso(text: bytes) -> list[RetainedMapping]:
    """Return nothing unless it is whole."""
    mappings = [_parse_line(line) for line in text.split(b"\n") if b" [v" in line]
    mappings = list(filter(is_vdso_part, mappings))
    return [RetainedMapping(item, 0) for item in mappings if is_whole_vdso(mappings)]


def _allocate_digests(mappings: list[procfs.Mapping], batch: CallBatch) -> list[RetainedMapping]:
    retained, address = [], DIGEST_ADDRESSES.start
    for mapping in mappings:
        size = mapping.end - mapping.start
        if (end := address + size // PAGE_BYTES * DIGEST_BYTES) < DIGEST_ADDRESSES.stop:
            # mincore(2) counts a guard as resident.
            batch.add_optional_call(Call.MADVISE, mapping.start, size, _MADV_GUARD_REMOVE)
            retained.append(RetainedMapping(mapping, address))
            address = end
    start, access = DIGEST_ADDRESSES.start, mmap.PROT_READ | mmap.PROT_WRITE
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED | _MAP_NORESERVE
    batch.add_call(Call.MMAP, start, address + 1 - start, access, flags, -1, 0)
    return retained


def add_namespace_calls(batch: CallBatch, pid: int, flags: int) -> None:
    """Close all descriptors, and enter the namespaces `flags` of process `pid`.

    The kernel refuses a time namespace while any other process shares the address space.
    """
    batch.add_call(Call.CLOSE_RANGE, 0, 0xFFFF_FFFF, 0)
    batch.add_call(Call.PIDFD_OPEN, pid, 0)
    batch.add_call(Call.SETNS, 0, flags)
    batch.add_call(Call.CLOSE, 0)


def hash_slices(findings: Mapping[StoppedProcess, Findings]) -> Iterator[bool]:
    """Hash a part of each retainer's memory in each iteration. A restore hashes what is left."""
    slice_bytes = _SLICE_BYTES_PER_PROCESS * len(findings)
    sources = {key: _create_batches(item.mappings, slice_bytes) for key, item in findings.items()}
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
