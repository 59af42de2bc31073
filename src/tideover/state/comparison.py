"""Compares encoded states entry by entry."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import msgspec
import xxhash

from tideover.state import format as form
from tideover.state.decoder import decode_constant
from tideover.state.format import Array, Value
from tideover.state.memory import are_bytes_equal

# Later items of a list or tuple count for the container's digest.
MAX_NAMED_ITEM_COUNT = 100

# A key path, a description without the children, and the array bytes stored for the entry.
_Entry = tuple[list[Any], object, list[Array]]


def _list_entries(buffer: memoryview) -> Iterator[_Entry]:
    """Yield the entries in pre-order. Each container is followed by a marker for its end."""
    header, data = form.decode_header(buffer)
    dtypes = [form.decode_dtype(description) for description in header.dtypes]
    stored_bytes = defaultdict(list)
    for region in header.regions:
        for block in region.blocks:
            block_end = block.data_offset + block.byte_count
            stored_bytes[block.array_index].append(data[block.data_offset : block_end])

    def visit_node(node: Value, path: list[Any]) -> Iterator[_Entry]:
        match node:
            case form.ArrayReference():
                record = header.arrays[node.index]
                layout = msgspec.structs.replace(record, region_index=0)
                description = (node, layout, header.dtypes[record.dtype_index])
                yield path, description, stored_bytes.pop(node.index, [])
            case form.Scalar():
                yield path, (node, header.dtypes[node.dtype_index]), []
            case form.List() | form.Tuple():
                yield path, msgspec.structs.replace(node, items=[]), []
                for index, item in enumerate(node.items):
                    yield from visit_node(item, [*path, index])
                yield path, [], []
            case form.Dict():
                yield path, msgspec.structs.replace(node, keys=[], values=[]), []
                for key, item in zip(node.keys, node.values, strict=True):
                    item_path = [*path, decode_constant(key, dtypes)]
                    yield item_path, [key], []
                    yield from visit_node(item, item_path)
                yield path, [], []
            case form.Object():
                yield path, (node.label, node.class_name), []
                yield from visit_node(node.state, path)
                yield from visit_node(node.attributes, path)
            case form.MutableComposite():
                yield path, node.label, []
                yield from visit_node(node.content, path)
            case form.Composite():
                yield path, (node.kind, node.names), []
                for name, item in zip(node.names, node.values, strict=True):
                    yield from visit_node(item, [*path, form.PartName(name)] if name else path)
            case form.StructuredScalar():
                yield path, ["StructuredScalar"], []
                yield from visit_node(node.array, path)
            case _:
                yield path, node, []

    yield from visit_node(header.root, [])
    # Anything that belongs to no single entry. Data offsets depend on which arrays were pinned.
    for region in header.regions:
        for block in region.blocks:
            block.data_offset = 0
    yield [], header, [part for parts in stored_bytes.values() for part in parts]


def find_difference(buffer_a: memoryview, buffer_b: memoryview) -> str | None:
    """Return the key path of the first difference, or None if the encoded states are identical.

    Values are compared by their bits. Bytes that several arrays share count for one of them.
    """
    encode = msgspec.msgpack.encode
    entry_pairs = zip(_list_entries(buffer_a), _list_entries(buffer_b), strict=True)
    for (path_a, description_a, bytes_a), (path_b, description_b, bytes_b) in entry_pairs:
        if (
            encode(description_a) != encode(description_b)
            or len(bytes_a) != len(bytes_b)
            or not all(map(are_bytes_equal, bytes_a, bytes_b))
        ):
            return form.format_path(max(path_a, path_b, key=len))
    return None


def compute_entry_digests(buffer: memoryview) -> dict[str, int]:
    """Return a digest for each key path, to compare states that are not in memory together."""
    hashers: dict[tuple[Any, ...], xxhash.xxh3_64] = defaultdict(xxhash.xxh3_64)
    for path, description, parts in _list_entries(buffer):
        for length, key in enumerate(path):
            if type(key) is int and key >= MAX_NAMED_ITEM_COUNT:
                path = path[:length]
                break
        hasher = hashers[tuple(path)]
        if not isinstance(description, form.Header):  # The header repeats every entry.
            hasher.update(msgspec.msgpack.encode(description))
        for part in parts:
            hasher.update(part.data)
    return {form.format_path(list(path)): hasher.intdigest() for path, hasher in hashers.items()}
