"""Encodes a rank's state and restores it exactly. docs/state.md lists the supported values.

A rank process keeps one `StateOrigins`, so that a restore knows which object is which:

    origins = StateOrigins()
    record_origins(state, origins)       # before step 0
    advance(state, 0)
    record_origins(state, origins)       # after step 0, before any encode or restore
    encode_state(state, origins)
    restore_state(state, buffer, origins)

Without `origins`, objects are matched by their current key paths. That is exact for the state
itself, but not for references outside the state to an object that a step rebinds.
"""

import ctypes
from typing import Any

import numpy as np
import xxhash

from tideover.errors import ProgramError
from tideover.state import format as form
from tideover.state.comparison import find_difference
from tideover.state.constants import Constants, Identities
from tideover.state.decoder import StateDecoder
from tideover.state.encoder import Mode, Placements, StateEncoder
from tideover.state.memory import get_address, map_memory, pack_block
from tideover.state.origins import StateOrigins
from tideover.store.digests import PART_BYTES, PartDigests, fill_and_hash

__all__ = [
    "EncodedState",
    "StateOrigins",
    "encode_state",
    "find_difference",
    "read_state",
    "record_origins",
    "restore_state",
]

_PADDING = bytes(form.ALIGNMENT)


class EncodedState:
    """A state's header, with references to its arrays. It is valid until the state changes.

    Attributes:
        arrays: The state's arrays. This reference keeps their addresses valid.
        records: The occurrences of frozen dataclasses and named tuples.
        immutables: Those of other immutable values.
        byte_count: The number of bytes that `write_to` writes.
        unused_placements: Those that are no contiguous array of the state.
    """

    def __init__(self, encoder: StateEncoder, placements: Placements) -> None:
        header, addresses, data_byte_count = encoder.create_header(placements)
        self.arrays, self.records = encoder.arrays, encoder.records
        self.immutables = encoder.immutables
        self._prefix, self._header_bytes = form.encode_header(header, data_byte_count)
        self.byte_count = form.DATA_START + data_byte_count + len(self._header_bytes)
        self.unused_placements = dict(placements)
        self._blocks = [
            (block, address)
            for region, address in zip(header.regions, addresses, strict=True)
            for block in region.blocks
            if block.shape
            or self.unused_placements.pop((address + block.offset, block.byte_count), None) is None
        ]

    @property
    def dtypes(self) -> list[np.dtype[Any]]:
        """The dtype object of each array."""
        return [entry.array.dtype for entry in self.arrays]

    @property
    def header(self) -> bytes:
        """Everything but the arrays' contents."""
        return self._header_bytes

    def write_to(self, buffer: memoryview) -> PartDigests:
        """Overwrite the first `byte_count` bytes of `buffer`. Equal states give equal bytes."""
        digests: PartDigests = {}
        with memoryview(buffer).cast("B") as output:
            if len(output) < self.byte_count:
                raise ValueError(
                    f"buffer has {len(output)} bytes, but {self.byte_count} are needed"
                )
            output[: form.DATA_START] = self._prefix
            output[self.byte_count - len(self._header_bytes) : self.byte_count] = self._header_bytes
            data_address = get_address(np.frombuffer(output, np.uint8)) + form.DATA_START
            for block, address in self._blocks:
                if block.shape or block.byte_count < PART_BYTES:
                    pack_block(block, address, data_address)
                else:
                    digests |= _copy_and_hash(block, address, output, data_address)
                if padding_size := -block.byte_count % form.ALIGNMENT:
                    end = form.DATA_START + block.data_offset + block.byte_count
                    output[end : end + padding_size] = _PADDING[:padding_size]
        return digests

    def compute_digest(self) -> str:
        """Hash a state that has no placements, where it is. Equal states give equal digests."""
        hasher = xxhash.xxh3_128(self._header_bytes)
        for block, address in self._blocks:
            if block.shape:
                packed = np.empty(block.byte_count, np.uint8)
                pack_block(block, address, get_address(packed) - block.data_offset)
                hasher.update(packed.data)
            else:
                hasher.update(memoryview(map_memory(address + block.offset, block.byte_count)))
        return hasher.hexdigest()


def _copy_and_hash(
    block: form.Block, region_address: int, output: memoryview, data_address: int
) -> PartDigests:
    start = form.DATA_START + block.data_offset
    target, source = data_address - form.DATA_START, region_address + block.offset - start
    return fill_and_hash(
        output,
        start,
        start + block.byte_count,
        lambda offset, byte_count: ctypes.memmove(target + offset, source + offset, byte_count),
    )


def record_origins(state: object, origins: StateOrigins) -> None:
    """Label the objects now in `state`. Raises `ProgramError` like `encode_state`.

    Every process of a rank must call this at the same points of the program.
    """
    StateEncoder(state, origins, Mode.ASSIGN_LABELS)
    origins.record_count += 1
    origins.release_unreferenced()


def encode_state(
    state: object, origins: StateOrigins | None = None, placements: Placements | None = None
) -> EncodedState:
    """Describe `state` without copying its arrays. `write_to` skips the range of `placements`.

    Without recorded `origins` this only examines a value, so it refuses data that is in a file.

    Raises:
        ProgramError: A value cannot be restored exactly. The message names its key path.
    """
    if origins is None:
        return EncodedState(
            StateEncoder(state, StateOrigins(), Mode.ASSIGN_LABELS, reads_files=False),
            placements or {},
        )
    origins.release_unreferenced()
    reads_files = origins.record_count > 0
    encoder = StateEncoder(state, origins, Mode.LOOK_UP_LABELS, reads_files=reads_files)
    return EncodedState(encoder, placements or {})


def restore_state(
    state: object,
    buffer: memoryview,
    origins: StateOrigins | None = None,
    identities: Identities | None = None,
) -> None:
    """Make `state` equal to the state encoded in `buffer`, in place. `buffer` is not retained.

    Pass `origins` if and only if `encode_state` was given origins.
    """
    header, data = form.decode_header(buffer)
    if origins is None:
        origins = StateOrigins()
        StateEncoder(state, origins, Mode.ASSIGN_LABELS_AND_SKIP_ERRORS)
    root = header.root
    saved_type_name = "dict"
    if isinstance(root, form.Object):
        saved_type_name = root.class_name
    elif isinstance(root, form.Dict) and root.is_ordered_dict:
        saved_type_name = "OrderedDict"
    elif isinstance(root, form.MutableComposite):
        parts = dict(zip(root.content.names, root.content.values, strict=True))
        class_name = parts.get("__class__", root.content.kind.replace(".", ":"))
        saved_type_name = str(class_name).partition(":")[2]
    if type(state).__qualname__ != saved_type_name:
        raise ProgramError(
            f"state is a {type(state).__qualname__}, but it was saved as a {saved_type_name}"
        )
    if getattr(root, "label", None) != origins.values.get_label(state):
        raise ValueError("state is not the object that was recorded in origins")
    decoder = StateDecoder(header, data, origins, identities, loads_objects=True)
    decoder.decode_value(root)
    decoder.relabel_loaded_objects(state)


def read_state(
    buffer: memoryview,
    *,
    has_program: bool = False,
    constants: Constants | None = None,
    identities: Identities | None = None,
) -> dict[Any, Any]:
    """Return a copy of the state encoded in `buffer`.

    Instances of the program's classes appear as plain data unless this process `has_program`.
    """
    header, data = form.decode_header(buffer)
    origins = StateOrigins()
    origins.constants = constants or origins.constants
    decoder = StateDecoder(header, data, origins, identities, loads_objects=has_program)
    state: dict[Any, Any] = decoder.decode_value(header.root)
    return state
