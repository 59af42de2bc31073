"""Describes a state by the addresses of its arrays, and decodes it exactly.

docs/python.md lists the supported values.
"""

from typing import Any

from tideover.errors import ProgramError
from tideover.state import format as form
from tideover.state.arrays import ArrayRestorer
from tideover.state.constants import Identities
from tideover.state.decoder import StateDecoder
from tideover.state.encoder import StateEncoder
from tideover.state.format import Array
from tideover.state.memory import get_address, have_equal_items, pack_block
from tideover.state.origins import StateOrigins

__all__ = [
    "EncodedState",
    "StateOrigins",
    "encode_state",
    "read_state",
    "record_origins",
    "restore_arrays",
    "restore_state",
]


class EncodedState:
    """A state's header, with references to its arrays. It is valid until the state changes.

    Attributes:
        prefix: What precedes the arrays' bytes in the stored form.
        header: What follows them.
        blocks: Each block of those bytes, with the address of its region.
        byte_count: The size of the stored form.
    """

    def __init__(self, encoder: StateEncoder, origins: StateOrigins) -> None:
        header, addresses, data_byte_count = encoder.create_header()
        self._encoder = encoder  # It keeps the addresses valid.
        self.prefix, self.header = form.encode_header(header, data_byte_count)
        self.byte_count = form.DATA_START + data_byte_count + len(self.header)
        self.blocks = [
            (block, address)
            for region, address in zip(header.regions, addresses, strict=True)
            for block in region.blocks
        ]
        dtypes = [entry.array.dtype for entry in encoder.arrays]
        self.identities = origins.constants.describe_identities(
            encoder.records, encoder.immutables, dtypes
        )

    def pack(self) -> memoryview:
        """Return the stored form, with a copy of the arrays. Equal states give equal bytes."""
        content = form.create_content(self.prefix, self.header)
        for block, address in self.blocks:
            pack_block(block, address, get_address(content) + form.DATA_START)
        return content.data


def record_origins(state: object, origins: StateOrigins) -> None:
    """Label the objects now in `state`, as format versions 1 and 2 did before and after step 0."""
    StateEncoder(state, origins, assigns_labels=True)
    origins.record_count += 1


def encode_state(
    state: object, origins: StateOrigins | None = None, *, is_passive: bool = False
) -> EncodedState:
    """Describe `state` without copying its arrays. By default labels are the present key paths.

    Raises:
        ProgramError: A value is not supported. The message names its key path.
        ActiveValueError: With `is_passive`, a value needs the program's or a library's code.
    """
    table = origins or StateOrigins()
    encoder = StateEncoder(state, table, assigns_labels=origins is None, is_passive=is_passive)
    return EncodedState(encoder, table)


def restore_state(
    state: object,
    buffer: memoryview,
    origins: StateOrigins | None = None,
    identities: Identities | None = None,
) -> None:
    """Make `state` equal to the state encoded in `buffer`, in the objects that have its labels.

    Pass `origins` if and only if `encode_state` was given origins.
    """
    header, data = form.decode_header(buffer)
    if origins is None:
        StateEncoder(state, origins := StateOrigins(), assigns_labels=True)
    for _ in range(2):
        decoder = StateDecoder(header, data, origins, identities, loads_objects=True)
        value = decoder.decode_value(header.root)
        if value is not state and isinstance(header.root, form.Mutable | form.ArrayReference):
            raise ProgramError(
                f"state is a {type(state).__qualname__}, but it was saved as a "
                f"{type(value).__qualname__} with another type or shape"
            )
        if not decoder.loaded_class_names or _has_saved_arrays(state, buffer):
            return
        # If steps have exchanged two arrays, a `load_state_dict` that copies overwrites one.
        for label in decoder.object_base_labels:
            origins.bases.remove_label(label)
    raise ProgramError(
        "after load_state_dict(), state_dict() has other arrays or other aliasing than was saved; "
        f"check these methods of {', '.join(sorted(decoder.loaded_class_names))}"
    )


def _has_saved_arrays(state: object, buffer: memoryview) -> bool:
    entries = StateEncoder(state, StateOrigins(), assigns_labels=True).arrays
    arrays = restore_arrays(buffer, StateOrigins())
    return len(entries) == len(arrays) and all(
        have_equal_items(entry.array, array) for entry, array in zip(entries, arrays, strict=True)
    )


def restore_arrays(buffer: memoryview, origins: StateOrigins) -> list[Array]:
    """Return the arrays that `buffer` encodes, in the memory that has their labels."""
    header, data = form.decode_header(buffer)
    restorer = ArrayRestorer(header, data, origins)
    return restorer.restore_arrays([restorer.dtypes[item.dtype_index] for item in header.arrays])


def read_state(buffer: memoryview) -> Any:
    """Return a copy of the state in `buffer`. Instances of the program's classes are plain data."""
    header, data = form.decode_header(buffer)
    return StateDecoder(header, data, StateOrigins(), loads_objects=False).decode_value(header.root)
