"""Reads and writes the local variables of a function that another thread is running."""

import contextlib
import ctypes
import sys
import threading
import traceback
import types
from collections.abc import Iterator
from typing import Any

from tideover.rank.outside.holders import UNBOUND


def walk_frames(thread: threading.Thread) -> Iterator[tuple[types.FrameType, int]]:
    """Yield frames and line numbers, without those that a worker process has from its parent."""
    innermost_frame = sys._current_frames().get(thread.ident or 0)
    for frame, line in traceback.walk_stack(innermost_frame) if innermost_frame else ():
        if frame.f_code.co_qualname == "BaseProcess._bootstrap":
            return
        yield frame, line


def find_frame(code: types.CodeType, thread: threading.Thread) -> types.FrameType | None:
    """No frame is retained, since a fork frees those of the other threads."""
    frame = sys._current_frames().get(thread.ident or 0) if thread.is_alive() else None
    while frame and frame.f_code is not code:
        frame = frame.f_back
    return frame


def get_locals(code: types.CodeType, names: list[str], thread: threading.Thread) -> list[Any]:
    """Return an empty list if `thread` has left `code`."""
    if not (frame := find_frame(code, thread)):
        return []
    with _open_locals(frame) as variables:
        return [variables.get(name, UNBOUND) for name in names]


def put_locals(
    code: types.CodeType, names: list[str], thread: threading.Thread, values: list[Any]
) -> None:
    if values and (frame := find_frame(code, thread)):
        items = zip(names, values, strict=True)
        with _open_locals(frame) as variables:
            variables.update({name: value for name, value in items if value is not UNBOUND})
            if sys.version_info < (3, 13):
                ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)


@contextlib.contextmanager
def _open_locals(frame: types.FrameType) -> Iterator[Any]:
    """Before Python 3.13 the frame retains a copy, which would keep a rebound file open."""
    yield (variables := frame.f_locals)
    if sys.version_info < (3, 13) and variables is not frame.f_globals:
        variables.clear()
