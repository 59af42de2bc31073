"""Splits the objects that belong to a process, once their work is complete, and builds them again.

These are futures, threads, child processes, locks, closed files and MPI objects.
"""

import concurrent.futures
import contextlib
import io
import logging
import multiprocessing
import multiprocessing.pool
import os
import queue
import subprocess
import sys
import threading
import traceback
import weakref
from typing import Any

from tideover.rank.mpi import operations
from tideover.rank.mpi.datatypes import Datatype
from tideover.rank.mpi.groups import Group
from tideover.rank.mpi.requests import Message, Request, Status

COMPLETION_TIMEOUT_SECONDS = 30.0
_MPI_TYPES: dict[str, Any] = {
    kind.__name__: kind for kind in (Datatype, Group, Message, Request, Status)
}
_OPERATIONS = {key: item for key, item in vars(operations).items() if type(item) is operations.Op}

_awaited_tasks: weakref.WeakSet[Any] = weakref.WeakSet()


def wait_for_task(value: Any) -> bool:
    """Wait once for a future, a thread or a process. Return whether this call has waited."""
    kind = type(value)
    if issubclass(kind, concurrent.futures.Future):
        wait = value.exception
    elif issubclass(kind, threading.Thread | multiprocessing.process.BaseProcess):
        wait = None if value.daemon or is_waiting_thread(value) else value.join
    elif kind is subprocess.Popen:
        wait = None if _has_open_pipe(value) else value.wait
    else:
        wait = value.wait if issubclass(kind, multiprocessing.pool.AsyncResult) else None
    if wait is None or value in _awaited_tasks:
        return False
    _awaited_tasks.add(value)
    with contextlib.suppress(Exception):  # It has timed out, was cancelled or has not started.
        wait(COMPLETION_TIMEOUT_SECONDS)
    return True


def is_waiting_thread(value: Any) -> bool:
    """Return whether `value` is a pending timer, or a thread that waits for a queue's next item."""
    if not (issubclass(type(value), threading.Thread) and value.is_alive()):
        return False
    frame = sys._current_frames().get(value.ident)
    return isinstance(value, threading.Timer) or any(
        item.f_code is queue.Queue.get.__code__
        for item, _ in (traceback.walk_stack(frame) if frame else ())
    )


def split_process_value(value: Any) -> tuple[str, tuple[Any, ...]] | None:
    """Return the name of one of `PROCESS_BUILDERS` and its arguments, or None."""
    kind = type(value)
    if kind is concurrent.futures.Future and value.done():
        is_successful = not value.cancelled() and value.exception() is None
        return ("future", (value.result(),)) if is_successful else None
    if issubclass(kind, multiprocessing.pool.AsyncResult) and value.ready():
        return ("async_result", (value.get(),)) if value.successful() else None
    if kind is threading.Thread and value.ident and not value.is_alive():
        return "thread", (value.name,)
    if issubclass(kind, threading.Thread) and value.ident and not value.is_alive():
        if kind is threading.Timer:
            return "finished_timer", (value.name,)
        own_keys = vars(value).keys() - vars(threading.main_thread()).keys()
        attributes = {key: vars(value)[key] for key in sorted(own_keys)}
        return "thread_subclass", (value.name, kind, attributes)
    if kind.__module__ == "multiprocessing.context" and hasattr(kind, "exitcode"):
        with contextlib.suppress(ValueError):  # It is closed.
            return ("thread", (value.name,)) if value.exitcode == 0 else None
    if kind is subprocess.Popen and value.poll() is not None and not _has_open_pipe(value):
        return "child_process", (value.args, value.returncode)
    if kind.__module__ == "_thread" and repr(value).startswith("<unlocked"):
        return kind.__name__, ()
    if kind is threading.Event:
        return "event", (value.is_set(),)
    if kind is logging.Logger:
        return "logger", (value.name,)
    if kind in (io.TextIOWrapper, io.BufferedReader, io.BufferedWriter) and value.closed:
        return "closed_file", (getattr(value, "name", None),)
    if kind in (Datatype, Group):
        return "mpi_handle", (kind.__name__, value.state_dict())
    if kind is Status or (kind in (Message, Request) and not value):
        return "mpi_object", (kind.__name__, dict(vars(value)) if kind is Status else {})
    if kind is Request:  # Only a send can be active at a step boundary, and it is complete there.
        return "mpi_object", (kind.__name__, {"_comm": value._comm})
    if kind is operations.Op and value.is_predefined:
        return "predefined_operation", (value.__reduce__(),)
    if kind is operations.Op:
        return "user_operation", value.__reduce__()[1]
    return None


def _has_open_pipe(process: Any) -> bool:
    return any(pipe and not pipe.closed for pipe in (process.stdin, process.stdout, process.stderr))


def _build_future(result: Any) -> Any:
    future = concurrent.futures.Future[Any]()
    future.set_result(result)
    return future


def _build_async_result(result: Any) -> Any:
    value = object.__new__(multiprocessing.pool.AsyncResult)
    vars(value).update(_event=_build_event(True), _success=True, _value=result)
    return value


def _build_thread(name: str) -> threading.Thread:
    """Return a thread that has ended. It also has the interface of a process that has."""
    thread = threading.Thread(name=name)
    thread.start()
    thread.join()
    vars(thread).update(exitcode=0, close=thread.join)
    return thread


def _build_thread_subclass(name: str, kind: Any, attributes: dict[str, Any]) -> threading.Thread:
    thread = _build_thread(name)
    del vars(thread)["exitcode"], vars(thread)["close"]
    thread.__class__ = kind
    vars(thread).update(attributes)
    return thread


def _build_child_process(arguments: Any, exit_code: int) -> Any:
    process = object.__new__(subprocess.Popen)
    vars(process).update(args=arguments, returncode=exit_code, stdin=None, stdout=None, stderr=None)
    vars(process).update(_communication_started=False)
    return process


def _build_event(is_set: bool) -> threading.Event:
    event = threading.Event()
    if is_set:
        event.set()
    return event


def _build_closed_file(name: Any) -> io.FileIO:
    with io.FileIO(os.devnull) as file:
        file.name = name
    return file


def _build_mpi_object(class_name: str, attributes: dict[str, Any]) -> Any:
    value = _MPI_TYPES[class_name]()
    for name, item in attributes.items():
        setattr(value, name, item)
    return value


PROCESS_BUILDERS: dict[str, Any] = {
    "RLock": threading.RLock,
    "async_result": _build_async_result,
    "child_process": _build_child_process,
    "closed_file": _build_closed_file,
    "event": _build_event,
    "finished_timer": lambda name: _build_thread_subclass(
        name, threading.Timer, {"finished": _build_event(True)}
    ),
    "future": _build_future,
    "lock": threading.Lock,
    "logger": logging.getLogger,
    "mpi_handle": lambda class_name, state: _MPI_TYPES[class_name].from_state_dict(state),
    "mpi_object": _build_mpi_object,
    "predefined_operation": lambda name: _OPERATIONS[name],
    "thread": _build_thread,
    "thread_subclass": _build_thread_subclass,
    "user_operation": operations.Op.Create,
}
