"""Saves a Python stream that a step opened in the output directory, and opens it again."""

import gc
import io
import os
import types
import weakref
from typing import IO, Any, NamedTuple

_MODES = frozenset(("a", "w", "x", "at", "wt", "xt", "ab", "wb", "xb"))
_STREAM_TYPES = (io.TextIOWrapper, io.BufferedWriter)
# Each of these leads to all global variables.
_CODE_TYPES = (type, types.ModuleType, types.FunctionType, types.FrameType)
_MAX_HOLDER_DEPTH, _MAX_HELD_COUNT = 2, 200

_described_streams: weakref.WeakSet[Any] = weakref.WeakSet()
_held_streams: weakref.WeakSet[Any] = weakref.WeakSet()


class StreamDescription(NamedTuple):
    """`path` is relative to the output directory."""

    path: str
    mode: str
    is_line_buffered: bool
    encoding: str | None
    errors: str | None
    offset: int
    newline: str | None = None


def get_newline(stream: io.TextIOWrapper) -> str | None:
    """No attribute has this argument. The stream refers to it after the encoding, unless None."""
    texts = [item for item in gc.get_referents(stream) if type(item) is str]
    return texts[1] if texts[1] in ("", "\n", "\r", "\r\n") else None


def describe_stream(value: Any, directory: str) -> StreamDescription | None:
    """Return None unless `value` is an open, write-only file below `directory`."""
    is_text = type(value) is io.TextIOWrapper
    if type(value) not in _STREAM_TYPES or value.closed:
        return None
    if getattr(value, "mode", "") not in _MODES:
        return None
    path, prefix = os.readlink(f"/proc/self/fd/{value.fileno()}"), f"{os.path.realpath(directory)}/"
    if not path.startswith(prefix):
        return None
    value.flush()
    _described_streams.add(value)
    encoding, errors = (value.encoding, value.errors) if is_text else (None, None)
    is_line_buffered = is_text and value.line_buffering
    path, newline = path.removeprefix(prefix), get_newline(value) if is_text else None
    return StreamDescription(
        path, value.mode, is_line_buffered, encoding, errors, value.tell(), newline
    )


def exclude_held_streams(holder: object) -> None:
    """Note that no checkpoint can hold `holder`, which would go on writing to an older file."""
    items = [holder]
    for _ in range(_MAX_HOLDER_DEPTH):
        items = gc.get_referents(*(item for item in items if not isinstance(item, _CODE_TYPES)))
        del items[_MAX_HELD_COUNT:]
        _held_streams.update(item for item in items if type(item) in _STREAM_TYPES)


def is_described(stream: Any) -> bool:
    """Return whether checkpoints hold `stream`, and everything that is known to write to it."""
    return stream in _described_streams and stream not in _held_streams


def reopen_stream(description: StreamDescription, directory: str) -> IO[Any]:
    """Call after the file is restored."""
    stream = open(  # noqa: SIM115
        os.path.join(directory, description.path),
        description.mode,
        1 if description.is_line_buffered else -1,
        description.encoding,
        description.errors,
        description.newline,
        opener=lambda path, flags: os.open(path, flags & ~(os.O_TRUNC | os.O_EXCL), 0o666),
    )
    stream.seek(description.offset)
    return stream
