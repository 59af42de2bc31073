"""The piece format: one rank's part of a checkpoint.

Layout: the state, the output section, the variables outside the state, the header (MessagePack),
the magic, and the header's size as a little-endian 64-bit integer. The first four start at
multiples of 64 bytes. The state comes first, so that its arrays have the same offsets in every
piece.
"""

import struct

import msgspec

from tideover.errors import CorruptDataError
from tideover.state.constants import Identities
from tideover.support.alignment import round_up

_MAGIC = b"TDPIECE\x01"  # The last byte is the format version.
_SUFFIX = struct.Struct("<8sQ")
_ALIGNMENT = 64


class PieceLabel(msgspec.Struct, frozen=True):
    """Says what a piece belongs to."""

    job_id: str
    checkpoint_id: str
    rank: int


class FirstStep(msgspec.Struct, frozen=True):
    """Digests of the state and messages that a process's step 0 had, and of the state it left."""

    input_digest: str
    result_digest: str


class PieceHeader(msgspec.Struct, frozen=True):
    """`partial_line` is standard output that had no line end yet.

    `communicators` lists the communicators that exist at `step`; see `mpi.creations`. `signatures`
    describes the state's objects after step 0; see `state.changes`. `files` is a
    `files.record.FileRecord`. `searches` has the patterns of `output_searches`, and
    `environment` the digests of `environment_reads`. `open_inputs` is from `files.offsets`,
    `digest_stride` from `step_digests`, and `barrier_step` from `flow_control`. `process` is from
    `process_attributes`, and `until_result` is the answer of `until` before `step`, if it ran.
    `identities` and `variable_identities` are from `state.constants`, and `imports` is from
    `outside.import_replay`.
    """

    label: PieceLabel
    step: int
    partial_line: bytes
    global_generators: bytes
    output_bytes: int
    state_bytes: int
    first_step: FirstStep | None
    communicators: bytes = b""
    signatures: bytes = b""
    files: bytes = b""
    searches: tuple[bytes, ...] = ()
    environment: bytes = b""
    open_inputs: bytes = b""
    variable_bytes: int = 0
    digest_stride: int = 1
    barrier_step: int = 0
    process: bytes = b""
    until_result: bool | None = None
    identities: Identities | None = None
    imports: bytes = b""
    variable_identities: Identities | None = None


class PieceReader:
    """Views of the parts of a piece. Raises `CorruptDataError` unless it has the given label."""

    def __init__(self, buffer: memoryview, label: PieceLabel) -> None:
        try:
            magic, header_bytes = _SUFFIX.unpack(buffer[-_SUFFIX.size :])
            trailer_bytes = header_bytes + _SUFFIX.size
            self.header = msgspec.msgpack.decode(
                buffer[max(len(buffer) - trailer_bytes, 0) : -_SUFFIX.size], type=PieceHeader
            )
        except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(f"the piece for {label} has no valid header: {error}") from error
        if magic != _MAGIC or self.header.label != label:
            raise CorruptDataError(f"expected the piece for {label}, found {self.header.label}")
        output_start = _align(self.header.state_bytes)
        variables_start = output_start + _align(self.header.output_bytes)
        self.trailer_offset = variables_start + _align(self.header.variable_bytes)
        expected_bytes = self.trailer_offset + trailer_bytes
        if len(buffer) != expected_bytes:
            raise CorruptDataError(
                f"the piece for {label} has {len(buffer)} bytes, expected {expected_bytes}"
            )
        self.output = buffer[output_start : output_start + self.header.output_bytes]
        self.variables = buffer[variables_start : variables_start + self.header.variable_bytes]
        self.state = buffer[: self.header.state_bytes]


def _align(byte_count: int) -> int:
    return round_up(byte_count, _ALIGNMENT)
