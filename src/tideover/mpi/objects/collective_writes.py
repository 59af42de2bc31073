"""Aggregates the collective writes of an earlier release's images, which may be within one.

The written span is divided into *domains* of whole stripes, at most one for each rank. That rank
receives the domain's ranges, sorts them, and writes adjacent ones with one system call. It writes
no gap, so the file has the same bytes as after independent writes.
"""

import bisect
import itertools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from tideover.mpi.calls import Callback, Invoke, Scratch
from tideover.mpi.data_plane.constants import IN_PLACE
from tideover.mpi.interface.abi import HANDLES, SystemOperation
from tideover.mpi.objects.context import Context, pack_integers
from tideover.mpi.objects.file_views import compute_byte_offset, list_ranges
from tideover.mpi.objects.steps import (
    WORD_TYPE,
    Steps,
    Words,
    agree_on_error,
    call_system,
    create_system_call,
    invoke_routine,
)
from tideover.mpi.objects.tables import File, FileView
from tideover.mpi.objects.type_maps import list_runs

STRIPE_BYTES = 16 << 20  # That of the run directory, in which one node has all of a stripe.
# A write is aggregated if a rank has at least this many ranges, of at most this mean size.
MIN_RANGE_COUNT, MAX_RANGE_BYTES = 8, 64 << 10
# The ranks write independently if one would receive more than this and four times its own bytes.
MAX_RECEIVED_BYTES = 256 << 20
_RANGE_BYTES = 16  # An offset and a size.
_NO_OFFSET = 2**63 - 1


class Items(NamedTuple):
    """The program's buffer. `datatype` is 0 if the bytes at `address` need no packing."""

    address: int
    item_count: int
    datatype: int


def write_aggregated(
    context: Context, file: File, position: int, byte_count: int, get_items: Callable[[], Items]
) -> Steps[int | None]:
    """Return `byte_count` or a negated errno. With None, each rank must write its own ranges."""
    view, communicator = file.view, file.communicator
    rank_count = len(context.tables.communicators[communicator].members)
    if rank_count == 1:
        return None
    arguments = IN_PLACE, Scratch(0), 3, WORD_TYPE, HANDLES["MIN"], communicator
    start, negated_end, is_coarse = yield (
        lambda: Invoke("Allreduce", arguments, _pack(_describe_span(view, position, byte_count))),
        3,
    )
    if is_coarse:
        return None

    def split_ranges() -> list[list[int]]:
        ranges = list_ranges(view, position, byte_count)
        return _split_by_domain(ranges, *_divide_span(start, -negated_end, rank_count))

    aggregators = _list_aggregators(*_divide_span(start, -negated_end, rank_count))
    counts = yield (
        lambda: _create_count_exchange(split_ranges(), aggregators, communicator),
        4 * rank_count,
    )
    sent, received = counts[: 2 * rank_count], counts[2 * rank_count :]
    list_bytes, received_bytes = sum(received[::2]), sum(received[1::2])
    sizes = sum(sent[::2]), list_bytes, list_bytes, received_bytes, received_bytes
    *offsets, size = itertools.accumulate(sizes, initial=0)
    items = get_items()
    memory = -1
    if list_bytes + received_bytes <= max(MAX_RECEIVED_BYTES, 4 * byte_count):
        total_size = size + byte_count * bool(items.datatype) + 1
        memory = yield from call_system(context, SystemOperation.ALLOCATE, total_size, 64)
    if (yield from agree_on_error(communicator, memory)):
        if memory > 0:
            yield from call_system(context, SystemOperation.FREE, memory)
        return None
    own_list, received_list, merged_list, received_data, sorted_data = (
        memory + offset for offset in offsets
    )

    def exchange_lists() -> Invoke:
        context.write_integers(own_list, [*itertools.chain(*split_ranges())], "q")
        addresses = own_list, received_list
        return _create_exchange(addresses, sent[::2], received[::2], aggregators, communicator)

    def sort_data() -> Callback:
        ranges = context.read_integers(received_list, list_bytes // 8, "q")
        sources, merged = _sort_ranges(ranges)
        context.write_integers(merged_list, merged, "q")
        arguments = sorted_data, received_data, 0, 0, Scratch(16), len(sources) // 2
        data = _pack([len(merged) // 2, *sources])
        return create_system_call(context, SystemOperation.GATHER, *arguments, data=data)

    yield exchange_lists, 0
    own_data = memory + size if items.datatype else items.address
    if items.datatype and byte_count:
        target = own_data, byte_count, Scratch(0), HANDLES["COMM_SELF"]
        yield from invoke_routine("Pack_c", *items, *target, words=[0])
    yield (
        lambda: _create_exchange(
            (own_data, received_data), sent[1::2], received[1::2], aggregators, communicator
        ),
        0,
    )
    result = 0
    if received_bytes:
        _, range_count = yield sort_data, 2
        write_arguments = file.descriptor, sorted_data, 0, 0, merged_list, range_count
        (result,) = yield (
            lambda: create_system_call(context, SystemOperation.WRITE, *write_arguments),
            1,
        )
    yield from call_system(context, SystemOperation.FREE, memory)
    return min(result, 0) or byte_count


def _pack(words: Sequence[int]) -> bytes:
    return pack_integers(words, "q")


def _describe_span(view: FileView, position: int, byte_count: int) -> Words:
    """Return the first offset, the negated bound of the offsets, and whether ranges are large."""
    if not byte_count:
        return _NO_OFFSET, 0, True
    filetype, run_count = view.filetype, len(list_runs(view.filetype))
    mean_bytes = filetype.size / run_count
    is_contiguous = run_count == 1 and filetype.size == filetype.extent
    is_coarse = is_contiguous or mean_bytes > min(MAX_RANGE_BYTES, byte_count / MIN_RANGE_COUNT)
    last_position = position + (byte_count - 1) // view.etype.size
    end = compute_byte_offset(view, last_position) + 1
    return compute_byte_offset(view, position), -end, is_coarse


def _divide_span(start: int, end: int, rank_count: int) -> tuple[int, int, int]:
    """Return the first domain's offset, a domain's size, and their number."""
    start -= start % STRIPE_BYTES
    stripe_count = max(1, -((start - end) // (rank_count * STRIPE_BYTES)))
    return start, stripe_count * STRIPE_BYTES, rank_count


def _list_aggregators(start: int, domain_bytes: int, rank_count: int) -> list[int]:
    """Return each domain's rank. Adjacent domains get distant ranks, and so different nodes."""
    stride = next(
        item for item in itertools.count(rank_count * 3 // 8) if math.gcd(item, rank_count) == 1
    )
    return [(start // domain_bytes + index) * stride % rank_count for index in range(rank_count)]


def _split_by_domain(
    ranges: list[int], start: int, domain_bytes: int, domain_count: int
) -> list[list[int]]:
    """Return each domain's ranges. The last domain has no end. `ranges` is changed."""
    offsets, first, parts = ranges[::2], 0, []
    for end in range(start + domain_bytes, start + domain_count * domain_bytes, domain_bytes):
        last = bisect.bisect_left(offsets, end, first)
        parts.append(part := ranges[2 * first : 2 * last])
        if part and (excess := part[-2] + part[-1] - end) > 0:
            last, part[-1] = last - 1, part[-1] - excess
            offsets[last], ranges[2 * last : 2 * last + 2] = end, (end, excess)
        first = last
    return [*parts, ranges[2 * first :]]


def _create_count_exchange(
    parts: list[list[int]], aggregators: list[int], communicator: int
) -> Invoke:
    """The scratch has the bytes of the list and of the data for each rank, and then from each."""
    words = [0] * 4 * len(parts)
    for part, rank in zip(parts, aggregators, strict=True):
        words[2 * rank : 2 * rank + 2] = _RANGE_BYTES * len(part) // 2, sum(part[1::2])
    arguments = Scratch(0), 2, WORD_TYPE, Scratch(4 * len(words)), 2, WORD_TYPE, communicator
    return Invoke("Alltoall", arguments, _pack(words))


def _create_exchange(
    addresses: tuple[int, int],
    sent_sizes: Words,
    received_sizes: Words,
    aggregators: list[int],
    communicator: int,
) -> Invoke:
    """The sent bytes are in the order of the domains, and the received ones in that of ranks."""
    rank_count, offset = len(aggregators), 0
    sent_offsets = [0] * rank_count
    for rank in aggregators:
        sent_offsets[rank], offset = offset, offset + sent_sizes[rank]
    received_offsets = itertools.accumulate(received_sizes[:-1], initial=0)
    arrays = [Scratch(8 * rank_count * index) for index in range(4)]
    sent = addresses[0], arrays[0], arrays[1], HANDLES["BYTE"]
    received = addresses[1], arrays[2], arrays[3], HANDLES["BYTE"]
    words = [*sent_sizes, *sent_offsets, *received_sizes, *received_offsets]
    return Invoke("Alltoallv_c", (*sent, *received, communicator), _pack(words))


def _sort_ranges(ranges: Words) -> tuple[list[int], list[int]]:
    """Return the ranges of the received data in the file's order, and the file's merged ranges."""
    sizes = ranges[1::2]
    positions = itertools.accumulate(sizes, initial=0)
    sources: list[int] = []
    merged: list[int] = []
    end = -1
    for offset, position, size in sorted(zip(ranges[::2], positions, sizes, strict=False)):
        sources += position, size
        if offset == end:
            merged[-1] += size
        else:
            merged += offset, size
        end = offset + size
    return sources, merged
