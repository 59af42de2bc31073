"""The exact positions of Python's file objects, which read ahead of the program."""

import codecs
import importlib
import io
import os
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

from tideover.live_objects import list_live_objects
from tideover.output.streams import get_newline

_COMPRESSORS = {"gzip": "GzipFile", "bz2": "BZ2File", "lzma": "LZMAFile"}
# Each has a position of its own in a file that it shares with the archive's other members.
_MEMBER_TYPES = {"zipfile": "ZipExtFile", "tarfile": "ExFileObject"}
_BINARY_TYPES = (io.FileIO, io.BufferedReader, io.BufferedRandom)
_FIRST_LINE = "-\r\n"  # A complete line in every newline mode.


class StreamPosition(msgspec.Struct, frozen=True):
    """`offset` is the result of `tell`, in decimal since a text file's can exceed 64 bits.

    `read_ahead` is the encoded text that precedes `offset` and that `next` has yet to return.
    """

    offset: str
    read_ahead: bytes | None = None


class OpenArguments(msgspec.Struct, frozen=True):
    """How to open an equal stream. `module` has the function `open`."""

    module: str
    buffering: int
    text_options: dict[str, str | None] | None


def find_streams(descriptors: Collection[int]) -> list[tuple[int, Any]]:
    """Return the outermost streams on `descriptors`. It visits every object."""
    types = (io.TextIOWrapper, *_BINARY_TYPES, *_list_types(_COMPRESSORS | _MEMBER_TYPES))
    types += (codecs.StreamReader, *_list_types({"pandas.io.parsers.readers": "TextFileReader"}))
    objects = list_live_objects()
    stream_types = {kind for kind in set(map(type, objects)) if issubclass(kind, types)}
    layers = [list_layers(item) for item in objects if type(item) in stream_types]
    inner_ids = {id(layer) for items in layers for layer in items[1:]}
    return [
        (items[-1].fileno(), items[0])
        for items in layers
        if id(items[0]) not in inner_ids
        and isinstance(items[-1], io.FileIO)
        and not any(getattr(layer, "closed", False) for layer in items)
        and items[-1].fileno() in descriptors
    ]


def is_closed(stream: Any) -> bool:
    """Return whether a result of `find_streams` has been closed, detached or collected."""
    layers = list_layers(stream)
    return not isinstance(layers[-1], io.FileIO) or any(
        getattr(layer, "closed", False) for layer in layers
    )


def get_position(stream: Any) -> StreamPosition | None:
    """Return the position, or None if the stream's type or encoding conceals it."""
    if not isinstance(stream, io.IOBase):
        return None
    try:
        return StreamPosition(str(stream.tell()))
    except OSError:  # `next` disables `tell` in a text file.
        if not (isinstance(stream, io.TextIOWrapper) and _can_encode_read_ahead(stream)):
            return None
    # At the end of a line the decoder has no state.
    line_end = stream.buffer.readline()
    with _replace_method(stream.buffer, "read", lambda: line_end):
        text = _FIRST_LINE + stream.read()
    read_ahead = text.encode(_get_encoding(stream), stream.errors or "strict")
    _insert_read_ahead(stream, read_ahead)
    return StreamPosition(str(stream.buffer.tell()), read_ahead)


def set_position(stream: Any, position: StreamPosition) -> None:
    """Continue at a result of `get_position`."""
    stream.seek(int(position.offset))
    if position.read_ahead is not None:
        _insert_read_ahead(stream, position.read_ahead)


def get_open_arguments(stream: Any) -> OpenArguments | None:
    """Return None for a stream that no function `open` creates, or that is writable."""
    text_options = None
    if type(stream) is io.TextIOWrapper:
        newline = get_newline(stream)
        text_options = {"encoding": stream.encoding, "errors": stream.errors, "newline": newline}
        stream = stream.buffer
    if type(stream) in _list_types(_COMPRESSORS):
        return OpenArguments(type(stream).__module__, -1, text_options)
    if type(stream) in _BINARY_TYPES and not stream.writable():
        return OpenArguments("io", 0 if type(stream) is io.FileIO else -1, text_options)
    return None


def open_stream(path: bytes, arguments: OpenArguments) -> Any:
    """Open `path` for reading."""
    options = {"buffering": arguments.buffering} if arguments.module == "io" else {}
    stream = importlib.import_module(arguments.module).open(os.fsdecode(path), "rb", **options)
    text_options: Any = arguments.text_options
    return io.TextIOWrapper(stream, **text_options) if text_options else stream


def _list_types(names: dict[str, str]) -> tuple[type, ...]:
    modules = ((sys.modules.get(module_name), name) for module_name, name in names.items())
    return tuple(getattr(module, name) for module, name in modules if hasattr(module, name))


def list_layers(stream: Any) -> list[Any]:
    """Return `stream` and the objects through which it reads, of which the last is the file."""
    layers = [stream]
    while not isinstance(layers[-1], io.FileIO):
        layer = layers[-1]
        attributes = getattr(layer, "__dict__", {})
        if isinstance(layer, io.TextIOWrapper):
            inner = layer.buffer
        elif isinstance(layer, io.BufferedReader | io.BufferedRandom):
            inner = layer.raw
        else:
            names = ("fileobj", "_fp", "_fileobj", "_file", "stream", "handles", "handle")
            inner = next((attributes[name] for name in names if name in attributes), None)
        if inner is None:
            break
        layers.append(inner)
        # A decompressor buffers its output in a stream of its own.
        if isinstance(layer, _list_types(_COMPRESSORS)) and "_buffer" in attributes:
            layers.insert(-1, attributes["_buffer"])
    return layers


def _get_encoding(stream: io.TextIOWrapper) -> str:
    return codecs.lookup(stream.encoding).name.removesuffix("-sig")


def _can_encode_read_ahead(stream: io.TextIOWrapper) -> bool:
    encoding = _get_encoding(stream)
    is_stateless = not encoding.startswith(("utf-16", "utf-32", "utf-7", "iso2022", "hz"))
    is_reversible = encoding == "utf-8" or stream.errors != "replace"
    return is_stateless and is_reversible and "\n".encode(encoding) == b"\n"


def _insert_read_ahead(stream: Any, read_ahead: bytes) -> None:
    """Have `stream` decode `read_ahead` as its next chunk, and drop `_FIRST_LINE` from it."""
    with _replace_method(stream.buffer, "read1", lambda _: read_ahead):
        if not next(stream).endswith("\n"):
            stream.read(1)


@contextmanager
def _replace_method(owner: object, name: str, method: Callable[..., bytes]) -> Iterator[None]:
    setattr(owner, name, method)
    try:
        yield
    finally:
        delattr(owner, name)
