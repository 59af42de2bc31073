"""Decides from a released Python piece whether its steps have changed only the declared state."""

import re
from collections.abc import Iterator
from typing import Any

import msgspec

from tideover.archive.released.file_record import decode_file_record
from tideover.archive.released.piece import PieceReader
from tideover.state.codec import read_state

# The table of library objects, such as figures, of a program that has none.
_EMPTY_GRAPH = msgspec.msgpack.encode(([["dict", [], [], [], None]], {}))
# The classes and the kinds under which the releases saved MPI objects.
_MPI_OBJECT = re.compile(
    rb"tideover\.(comm|mpi)\.|mpi_handle|mpi_object|(predefined|user)_operation"
)
# Such a label counts the objects that another one refers to, which may include MPI objects.
_POSITIONAL_LABEL = re.compile(rb"\[item #\d+\]")
_VARIABLE_FIELDS = ("values", "omitted", "caches")


class ConversionError(Exception):
    """The job cannot go on exactly in this way. The message completes "the job ..."."""


class ChangedInputError(ConversionError):
    """The user can undo the cause."""


def list_variable_obstacles(piece: PieceReader) -> Iterator[str]:
    """Describe what the piece holds outside `state` that the pinned commit's loaders restore."""
    header, record = piece.header, _read_variables(piece)
    for label in (label for field in _VARIABLE_FIELDS for label in record.get(field, ())):
        name = label.strip().replace("\n", ".").removeprefix("__main__.")
        yield f"the variable `{name}`"
    if record.get("recomputations") or record.get("invalidations"):
        yield "a cache"
    if "graph" in record and record["graph"]["table"].tobytes() != _EMPTY_GRAPH:
        yield "objects of a library, such as a figure"
    settings = msgspec.msgpack.decode(header.process) if header.process else {}
    # Without the record of shown warnings, one is shown again.
    for name in sorted(settings.keys() - {"warnings"}):
        yield f"the process's setting `{name}`"
    inputs = msgspec.msgpack.decode(header.open_inputs) if header.open_inputs else {}
    if inputs.get("inputs") or inputs.get("cleared_names"):
        yield "the position of an open input file"


def list_runtime_obstacles(piece: PieceReader) -> Iterator[str]:
    """Describe what it holds that only an earlier release's whole runtime restores."""
    header, record = piece.header, _read_variables(piece)
    if record.get("native_memory") is not None:
        yield "the memory of a native library"
    if record.get("workers"):
        yield "the variables of worker processes"
    if _MPI_OBJECT.search(piece.variables):
        yield "an MPI object in a variable"
    if _POSITIONAL_LABEL.search(piece.variables):
        yield "a variable that only a library's object refers to"
    if header.imports:
        yield "modules that steps have imported"
    files = decode_file_record(header.files)
    if files.temporary_files or files.removed_files or files.writes.step_files or files.logs.sizes:
        yield "temporary files, or other files outside the output directory"
    table = msgspec.msgpack.decode(header.communicators) if header.communicators else {}
    if any(item["step"] > 0 for item in table.get("live", ())):
        yield "a communicator that a step has created"
    _, _, *native_states = msgspec.json.decode(header.global_generators)
    if native_states and any(native_states[0][3:]):
        yield "gfortran's random number generator"


def _read_variables(piece: PieceReader) -> dict[str, Any]:
    return read_state(piece.variables) if piece.variables else {}
