"""Records the results of the child processes that steps wait for, since a replica starts none."""

import contextlib
import functools
import os
import pickle
import subprocess
import threading
from collections.abc import Callable, Iterator
from typing import Any

# `check_call`, `check_output` and `getoutput` call one of these.
_FUNCTIONS = ((os, "system"), (subprocess, "call"), (subprocess, "run"))


@contextlib.contextmanager
def record_child_results(results: list[bytes]) -> Iterator[None]:
    """Append the outcome of each call in the main thread to `results`, or b"" if it has no pickle.

    Only the rank's own forked copies read them.
    """

    def call_and_record(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
        outcome = None
        try:
            outcome = function(*arguments, **keywords)
        except Exception as error:
            outcome = error
            raise
        finally:
            if threading.current_thread() is threading.main_thread():
                results.append(b"")
                with contextlib.suppress(Exception):  # Any argument's `__reduce__` runs here.
                    results[-1] = pickle.dumps(outcome)
        return outcome

    wrappers = [functools.partial(call_and_record, getattr(*item)) for item in _FUNCTIONS]
    for (module, name), wrapper in zip(_FUNCTIONS, wrappers, strict=True):
        setattr(module, name, wrapper)
    try:
        yield
    finally:
        for (module, name), wrapper in zip(_FUNCTIONS, wrappers, strict=True):
            if getattr(module, name) is wrapper:
                setattr(module, name, wrapper.args[0])


def replay_child_results(results: list[bytes], on_call: Callable[[], None]) -> None:
    """Make the calls return `results` in turn. `on_call` precedes each of them."""
    pending = iter(results)

    def replay_call(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
        is_main = threading.current_thread() is threading.main_thread()
        if not (data := next(pending, b"") if is_main else b""):
            return function(*arguments, **keywords)  # The system call filter ends the replica.
        on_call()
        if isinstance(outcome := pickle.loads(data), Exception):
            raise outcome
        return outcome

    for module, name in _FUNCTIONS:
        setattr(module, name, functools.partial(replay_call, getattr(module, name)))
