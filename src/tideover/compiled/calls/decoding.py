"""Connects a routine's record to its handler, as the table of routines describes it.

A handler takes the input parameters as Python values. It returns the output, or a tuple of them,
where None leaves an output unchanged. Some kinds arrive in another form:

| Kind | Argument |
|---|---|
| `requests[N]`, `&ints[N]` | The address and the list, since the handler updates the array |
| `~comm` and so on | The handle. The decoder frees it after the handler. |
| `>request` | The handle that the client chose |
"""

import struct
from collections.abc import Callable
from typing import Any

from tideover.compiled.calls.protocol import ADDRESS_UNWEIGHTED, BINDING_C, BINDING_FORTRAN
from tideover.compiled.calls.routines import Parameter, Routine
from tideover.compiled.calls.session import Session
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.datatypes import DATATYPE_NULL

Words = tuple[int, ...]
Decoder = Callable[[Words], Any]
Encoder = Callable[[int, Any], None]


def create_record_handler(
    session: Session, routine: Routine, binding: int, handler: Callable[..., Any]
) -> Callable[[int], None]:
    """Return a function that serves the record at an offset."""
    parameters = [parameter for parameter in routine.parameters if not parameter.is_c_only]
    indices = [
        sum(item.word_count for item in parameters[:end]) for end in range(len(parameters) + 1)
    ]
    unpack_words, memory = struct.Struct(f"=16x{indices[-1]}q").unpack_from, session.channel.memory
    decoders, encoders, freed_handles = [], [], []
    for parameter, index in zip(parameters, indices, strict=False):
        if parameter.kind[0] != ">" or parameter.kind == ">request":
            decoders.append(_create_decoder(session, parameter, binding, index, indices))
        elif parameter.kind != ">done":
            encoders.append((_create_encoder(session, parameter.kind[1:], binding), index))
        if parameter.kind[0] == "~":
            freed_handles.append((parameter.kind[1:], index))

    def serve_record(offset: int) -> None:
        words = unpack_words(memory, offset)
        session.binding = binding
        try:
            result = handler(*[decode(words) for decode in decoders])
            if encoders:
                values = result if len(encoders) > 1 else (result,)
                for (encode, index), value in zip(encoders, values, strict=True):
                    if value is not None:
                        encode(words[index], value)
            for kind, index in freed_handles:
                session.tables.remove_object(kind, words[index + 1])
                session.store_handle(words[index], session.tables.get_null(kind, binding))
        except ProgramError as error:
            error.args = (f"MPI_{routine.name} on rank {session.world.rank}: {error}",)
            raise

    return serve_record


def _get_item_code(session: Session, kind: str, binding: int) -> str:
    if kind in ("types", "requests"):
        return session.get_handle_code(binding)
    return "q" if kind.startswith("aint") or ("oldaint" in kind and binding == BINDING_C) else "i"


def _create_decoder(
    session: Session, parameter: Parameter, binding: int, index: int, indices: list[int]
) -> Decoder:
    kind, tables, memory = parameter.kind, session.tables, session.channel.memory
    if parameter.length is not None:
        return _create_array_decoder(session, parameter, binding, index, indices)
    if kind in ("buffer", "data"):
        return lambda words: session.memory.decode_buffer(words[index], words[index + 1])
    if kind == "type":  # A datatype that is not significant on this rank may have any value.
        find_datatype = tables.objects[kind].get
        return lambda words: find_datatype(words[index], DATATYPE_NULL)
    if kind in ("comm", "group", "op"):
        return lambda words: tables.get_object(kind, words[index])
    if kind == "rank":
        return lambda words: session.ranks_from_abi.get(words[index], words[index])
    if kind == "bool":
        return lambda words: bool(words[index])
    if kind == "string":
        return lambda words: memory[words[index + 1] : words[index + 1] + words[index]].decode(
            "latin-1"
        )
    return lambda words: words[index + (kind[0] == "~")]


def _create_array_decoder(
    session: Session, parameter: Parameter, binding: int, index: int, indices: list[int]
) -> Decoder:
    kind, length = parameter.kind, parameter.length
    assert length is not None
    code = _get_item_code(session, kind, binding)

    def decode_array(words: Words) -> Any:
        address, offset = words[index : index + 2]
        count = 1 if length < 0 else words[indices[length]]
        if offset:
            values = list(struct.unpack_from(f"{count}{code}", session.channel.memory, offset))
        else:
            [values] = session.memory.read_arrays((address, count, code))
        if kind == "types":
            return [session.tables.get_object("type", handle) for handle in values]
        return (address, values) if kind in ("requests", "&ints") else values

    return decode_array


def _create_encoder(session: Session, kind: str, binding: int) -> Encoder:
    code = _get_item_code(session, kind, binding)
    first_index = int(binding == BINDING_FORTRAN)

    def encode(address: int, value: Any) -> None:
        if kind in ("comm", "group", "type", "op", "info", "persistent"):
            table_kind = "request" if kind == "persistent" else kind
            session.store_handle(address, session.tables.add_object(table_kind, value, binding))
        elif kind == "string":
            session.channel.store(address, value.encode("latin-1") + b"\0" * (binding == BINDING_C))
        elif address != ADDRESS_UNWEIGHTED:
            values = value if kind in ("ints", "indices") else [value]
            if kind == "rank":
                values = [session.ranks_to_abi.get(value, value)]
            elif kind in ("index", "indices"):
                values = [item if item == mpi.UNDEFINED else item + first_index for item in values]
            session.channel.store(address, struct.pack(f"{len(values)}{code}", *values))

    return encode
