"""Waits for the program's threads that serve its queues, so that no item is inside a thread."""

import queue
import sys
import threading
import time
import traceback
import types
import weakref
from collections.abc import Iterator
from typing import Any

from tideover.rank.outside.process_values import COMPLETION_TIMEOUT_SECONDS
from tideover.rank.outside.search import is_own_module

_POLL_SECONDS = 0.002
_POLLING_NAMES = frozenset(("empty", "get_nowait"))


class QueueThreads:
    """Remembers the threads that have exceeded the timeout."""

    def __init__(self) -> None:
        self._endless: weakref.WeakSet[threading.Thread] = weakref.WeakSet()

    def wait(self, queues: list[Any]) -> list[tuple[threading.Thread, Any]]:
        """Return each thread that does not end and waits for no input, with a queue of it."""
        deadline = time.monotonic() + COMPLETION_TIMEOUT_SECONDS
        while workers := list(_iterate_active_threads(queues)):
            busy = {thread for thread, _, is_blocked in workers if not is_blocked}
            if time.monotonic() > deadline:
                self._endless.update(busy)
            if not busy.difference(self._endless):
                break
            time.sleep(_POLL_SECONDS)
        return [(thread, source) for thread, source, _ in workers]


def _iterate_active_threads(queues: list[Any]) -> Iterator[tuple[threading.Thread, Any, bool]]:
    """Also yield a queue that the thread uses, and whether it waits for room in that one."""
    innermost_frames = sys._current_frames() if queues else {}
    for thread in threading.enumerate():
        if thread is threading.current_thread() or thread.ident not in innermost_frames:
            continue
        frames = [frame for frame, _ in traceback.walk_stack(innermost_frames[thread.ident])]
        ids = {id(value) for frame in frames for value in _iterate_used_values(frame)}
        if not (used := [item for item in queues if id(item) in ids]):
            continue
        if frames[0].f_code is not threading.Condition.wait.__code__:
            yield from ((thread, item, False) for item in used)
        elif frames[1].f_code is queue.Queue.put.__code__:
            yield thread, (target := frames[1].f_locals["self"]), target.full()
        elif frames[1].f_code is queue.Queue.get.__code__ and frames[1].f_locals["self"].qsize():
            yield thread, frames[1].f_locals["self"], False


def _iterate_used_values(frame: types.FrameType) -> Iterator[Any]:
    """A thread that polls is never seen waiting, so it is left out."""
    names = set(frame.f_code.co_names)
    is_blocking = names & {"get", "put"} and not names & _POLLING_NAMES
    if not (is_blocking and is_own_module(frame.f_globals.get("__name__"))):
        return
    for value in (*frame.f_locals.values(), *map(frame.f_globals.get, names)):
        yield value
        if type(value).__dictoffset__:
            yield from map(vars(value).get, names)
