"""Reads a job's logs in several processes, each of which holds only a small part at a time.

For the checks, each process also sorts its part by group into a temporary file.
"""

import contextlib
import functools
import gc
import itertools
import math
import multiprocessing
import os
import signal
import threading
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from tideover.analysis.condensing import Condenser
from tideover.analysis.partitions import GROUP_ENTRY_TYPES, Partition, RecordOutline
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.protocol.history import AnyEntry, Entry
from tideover.protocol.records import Record
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import Segment, list_segments, read_segments

OpenStore = Callable[[], Store]
"""Opens the job's store in any process, so it must be picklable."""

PARTITION_BYTES = 16 << 20
"""About this much of the event log is in a process's memory at once, or one group's if more."""
MAX_PROCESS_COUNT = 16
_RECORD_THREAD_COUNT = 8
_RECORD_BATCH_SIZE = 64

_partition_decoder = msgspec.msgpack.Decoder(Partition)
_entries_decoder = msgspec.msgpack.Decoder(list[AnyEntry])


class Block(NamedTuple):
    """The location of an encoded and compressed `Partition`."""

    path: str
    offset: int
    byte_count: int


@dataclass
class Scan:
    """What is left in memory of some segments and records.

    Attributes:
        blocks: The rest, by the index of its partition.
    """

    encoded_entries: bytes
    outline: RecordOutline = field(default_factory=RecordOutline)
    blocks: dict[int, list[Block]] = field(default_factory=dict)


class PartitionWriter:
    """Appends the entries and commits of each of the `partitions` to a file, in blocks."""

    def __init__(self, path: Path, partitions: list[range]) -> None:
        self.blocks: dict[int, list[Block]] = defaultdict(list)
        self.pending = [Partition() for _ in partitions]
        self._path = str(path)
        self._partitions = partitions
        self._entry_lists = {
            group: self.pending[index].entries
            for index, groups in enumerate(partitions)
            for group in groups
        }

    def add_entries(self, entries: Sequence[Any]) -> None:
        """Buffer the entries that are about a group."""
        get_list, default = self._entry_lists.get, self.pending[-1].entries
        for entry in entries:
            if type(entry) in GROUP_ENTRY_TYPES:
                get_list(entry.group, default).append(entry)

    def add_records(self, records: Iterable[Record], outline: RecordOutline) -> None:
        """Buffer the commits of consecutive records, and add the rest to `outline`."""
        for version in outline.add_records(records):
            for partition, groups in zip(self.pending, self._partitions, strict=True):
                partition.versions.append(version.select_groups(groups))

    def flush(self) -> None:
        """Write what is buffered."""
        try:
            with open(self._path, "ab") as file:
                for index, partition in enumerate(self.pending):
                    if partition.entries or partition.versions:
                        data = zlib.compress(msgspec.msgpack.encode(partition), 1)
                        self.blocks[index].append(Block(self._path, file.tell(), len(data)))
                        file.write(data)
                        partition.entries.clear()
                        partition.versions.clear()
        except OSError as error:
            raise ConfigurationError(
                f"cannot write {self._path}: {error.strerror}; set TMPDIR to a directory with "
                "room for a fifth of the job's event log"
            ) from error


def read_partition(blocks: Iterable[Block]) -> Partition:
    """Return the concatenation of `blocks`."""
    partition = Partition()
    for block in blocks:
        with open(block.path, "rb") as file:
            data = os.pread(file.fileno(), block.byte_count, block.offset)
        part = _partition_decoder.decode(zlib.decompress(data))
        partition.entries += part.entries
        partition.versions += part.versions
    return partition


def count_partitions(segments: Iterable[Segment]) -> int:
    """Return how many parts of `PARTITION_BYTES` the segments fill."""
    return max(1, math.ceil(sum(item.byte_count for item in segments) / PARTITION_BYTES))


def count_processes(segments: Iterable[Segment]) -> int:
    """Return how many processes are worth starting for `segments`."""
    return min(count_partitions(segments), len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)


def split_evenly(item_count: int, share_count: int) -> list[range]:
    """Return `share_count` consecutive ranges that cover `range(item_count)`."""
    bounds = [item_count * share // share_count for share in range(share_count + 1)]
    return list(itertools.starmap(range, itertools.pairwise(bounds)))


def split_segments(segments: list[Segment], share_count: int) -> list[list[Segment]]:
    """Return `share_count` consecutive lists of about equal size."""
    shares: list[list[Segment]] = [[] for _ in range(share_count)]
    total_bytes, offset = sum(segment.byte_count for segment in segments) + 1, 0
    for segment in segments:
        shares[offset * share_count // total_bytes].append(segment)
        offset += segment.byte_count
    return shares


@contextlib.contextmanager
def start_processes(process_count: int) -> Iterator[Callable[..., Iterator[Any]]]:
    """Yield a `map` that uses this many processes, or only this one."""
    # Entries form no cycles, and collections among millions of them take a fifth of the time.
    was_collecting = gc.isenabled()
    gc.disable()
    try:
        if process_count == 1:
            yield map
            return
        context = multiprocessing.get_context("spawn")  # An S3 client does not survive a fork.
        with ProcessPoolExecutor(process_count, context, _initialize_process) as executor:
            yield executor.map
    finally:
        if was_collecting:
            gc.enable()


def scan_share(
    open_store: OpenStore,
    segments: list[Segment],
    record_indices: range = range(0),
    writer: PartitionWriter | None = None,
    *,
    skips_corrupt: bool = False,
) -> Scan:
    """Condense `segments`. Pass them, and the records with `record_indices`, to `writer` too."""
    store, condenser, outline = open_store(), Condenser(), RecordOutline()
    for share in split_segments(segments, count_partitions(segments)):
        batches = read_segments(store, share, skips_corrupt=skips_corrupt)
        entries = list(itertools.chain.from_iterable(batches))
        condenser.add(entries)
        if writer is not None:
            writer.add_entries(entries)
            writer.flush()
        del entries
    if writer is not None:
        log = CommitLog(store)
        with ThreadPoolExecutor(_RECORD_THREAD_COUNT) as executor:
            for start in range(0, len(record_indices), _RECORD_BATCH_SIZE):
                indices = record_indices[start : start + _RECORD_BATCH_SIZE]
                writer.add_records(
                    executor.map(_read_record, itertools.repeat(log), indices), outline
                )
                writer.flush()
    encoded_entries = msgspec.msgpack.encode(condenser.list_entries())
    return Scan(encoded_entries, outline, writer.blocks if writer else {})


def merge_entries(scans: Iterable[Scan]) -> list[Entry]:
    """Return the condensed entries of all `scans`, by time."""
    condenser = Condenser()
    for scan in scans:
        condenser.add(_entries_decoder.decode(scan.encoded_entries))
    return condenser.list_entries()


def read_condensed_entries(open_store: OpenStore, *, skips_corrupt: bool = False) -> list[Entry]:
    """Return the entries of the job that determine its summary and its report, by time."""
    segments = list_segments(open_store())
    process_count = count_processes(segments)
    with start_processes(process_count) as map_in_processes:
        shares = split_segments(segments, process_count)
        scan = functools.partial(scan_share, open_store, skips_corrupt=skips_corrupt)
        return merge_entries(map_in_processes(scan, shares))


def _read_record(log: CommitLog, index: int) -> Record:
    if (record := log.read(index)) is None:
        raise CorruptDataError(f"record {index} is missing from the commit log")
    return record


def _initialize_process() -> None:
    gc.disable()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
