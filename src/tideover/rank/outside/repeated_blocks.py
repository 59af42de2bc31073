"""Observes a restored program when it fills a cache only because the restore has emptied it.

A trace function evaluates the block's condition with the checkpoint's values too. Another outcome
shows that an uninterrupted run skips the block, which then must not change the state or log a line.
"""

import ast
import contextlib
import logging
import sys
import threading
import time
import types
from collections.abc import Iterator
from typing import Any, Protocol

from tideover.rank.outside.caches import Guard
from tideover.rank.outside.unsavable import Invalidation, Location, assign_values

# Tracing slows each call, so a block that no step reaches within this time is not observed.
MAX_TRACE_SECONDS = 60.0
# Nor is one after the trace function itself has taken this long, as in a hot loop.
MAX_OVERHEAD_SECONDS = 2.0
_PURE_FUNCTIONS = ("abs", "float", "getattr", "hasattr", "int", "len", "max", "min")
_JUMPS = (ast.Break, ast.Continue, ast.Return, ast.Yield, ast.YieldFrom)


class _Observer(Protocol):
    def compute_array_digests(self) -> list[int]: ...

    def note_repetition(self, location: Location, has_changed_state: bool) -> None: ...


class RepeatedBlocks:
    """Tells `observer` of each block that only a restore makes the program run."""

    def __init__(self, observer: _Observer) -> None:
        self._observer = observer
        self._invalidations: list[Invalidation] = []
        self._restored_values: dict[Location, Any] = {}
        self._functions: set[tuple[str, str]] = set()
        self._deadline = self._overhead_seconds = 0.0
        self._depth = 0

    def start(self, invalidations: list[Invalidation]) -> None:
        """Call at the end of a restore."""
        self._invalidations, self._deadline = invalidations, time.monotonic() + MAX_TRACE_SECONDS
        self._overhead_seconds = 0.0
        self._restored_values = {
            key: key.read() for item in invalidations for key in (item.location, *item.keys)
        }
        self._functions = {(item.guard.path, item.guard.function.name) for item in invalidations}
        if invalidations and sys.gettrace() is None:
            sys.settrace(self._trace_call)

    def list_pending(self) -> list[Invalidation]:
        """Return the caches that the program has not filled again."""
        return [item for item in self._invalidations if self._is_unchanged(item.location)]

    def stop_if_finished(self) -> None:
        """Call after each step."""
        is_finished = time.monotonic() > self._deadline or not self.list_pending()
        is_finished |= self._overhead_seconds > MAX_OVERHEAD_SECONDS
        if is_finished and not self._depth and sys.gettrace() == self._trace_call:
            sys.settrace(None)

    def _is_unchanged(self, location: Location) -> bool:
        return location.read() is self._restored_values[location]

    def _trace_call(self, frame: types.FrameType, event: str, argument: object) -> Any:
        if (frame.f_code.co_filename, frame.f_code.co_name) not in self._functions:
            return None
        blocks: list[tuple[range, contextlib.ExitStack]] = []

        def trace_line(frame: types.FrameType, event: str, argument: object) -> Any:
            start_time = time.thread_time()
            while blocks and (event == "return" or frame.f_lineno not in blocks[-1][0]):
                blocks.pop()[1].close()
            if blocks:  # It may have a long loop.
                return trace_line
            position = frame.f_code.co_filename, frame.f_lineno
            items = [x for x in self.list_pending() if (x.guard.path, x.guard.lines[0]) == position]
            if event == "line" and items and self._is_repetition(items, frame):
                blocks.append((items[0].guard.lines, stack := contextlib.ExitStack()))
                stack.enter_context(self._observe_block(items))
            self._overhead_seconds += time.thread_time() - start_time
            self.stop_if_finished()
            return trace_line

        return trace_line

    def _is_repetition(self, items: list[Invalidation], frame: types.FrameType) -> bool:
        saved_values = {item.location: object() for item in items}
        saved_values |= {
            x: y for item in items for x, y in item.keys.items() if self._is_unchanged(x)
        }
        current_values = {key: key.read() for key in saved_values}
        assign_values(saved_values)
        try:
            saved_outcome = _evaluate_condition(items[0].guard, frame)
        finally:
            assign_values(current_values)
        # This also renews `f_locals`, which the interpreter copies back after a trace function.
        return {saved_outcome, _evaluate_condition(items[0].guard, frame)} == {False, True}

    @contextlib.contextmanager
    def _observe_block(self, items: list[Invalidation]) -> Iterator[None]:
        statement = items[0].guard.statement
        # Such a block may do the work of the code that it skips.
        has_alternative = statement.orelse or any(
            isinstance(x, _JUMPS) for x in ast.walk(statement)
        )
        digest = None if has_alternative else self._observer.compute_array_digests()
        self._depth += 1
        with contextlib.nullcontext() if has_alternative else _drop_log_records():
            yield
        self._depth -= 1
        has_changed = not has_alternative and digest != self._observer.compute_array_digests()
        for item in items:
            if not self._is_unchanged(item.location):
                self._observer.note_repetition(item.location, has_changed)


def _evaluate_condition(guard: Guard, frame: types.FrameType) -> bool | None:
    """Return None if the condition may have an effect, or needs the value that was not saved."""
    for node in ast.walk(test := guard.statement.test):
        if isinstance(node, ast.Call) and ast.unparse(node.func) not in _PURE_FUNCTIONS:
            return None
    with contextlib.suppress(Exception):  # The program's own code runs here.
        return bool(eval(ast.unparse(test), frame.f_globals, dict(frame.f_locals)))
    return None


@contextlib.contextmanager
def _drop_log_records() -> Iterator[None]:
    """Errors and the records of other threads pass."""
    handle, thread_id = logging.Logger.handle, threading.get_ident()

    def handle_record(logger: logging.Logger, record: logging.LogRecord) -> None:
        if threading.get_ident() != thread_id or record.levelno >= logging.ERROR:
            handle(logger, record)

    logging.Logger.handle = handle_record  # type: ignore[method-assign, assignment]
    try:
        yield
    finally:
        logging.Logger.handle = handle  # type: ignore[method-assign]
