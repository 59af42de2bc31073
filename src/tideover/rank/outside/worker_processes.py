"""Connects a rank to its processes from `multiprocessing`, whose variables checkpoints hold.

A thread in each such process answers the rank's requests while the process waits for input.
"""

import _thread
import contextlib
import functools
import itertools
import multiprocessing
import os
import signal
import threading
import time
import weakref
from collections import Counter
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import psutil

from tideover.output.background_writers import daemon_workers
from tideover.output.worker_activity import Activity, get_activity, get_process_activity
from tideover.rank.failures import UnsavedVariableError
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.process_values import COMPLETION_TIMEOUT_SECONDS
from tideover.rank.outside.search import is_own_module
from tideover.rank.outside.worker_locals import WORKING_STATES, wait_until
from tideover.rank.outside.worker_variables import WorkerVariables
from tideover.state.format import Array

_TIMEOUT_MESSAGE = f"no thread has run for {COMPLETION_TIMEOUT_SECONDS:g} s"


class _Worker(NamedTuple):
    """`start_index` is the same in every process of a rank."""

    start_index: int
    name: str
    pid: int
    parent_pid: int
    connection: Any


_workers: weakref.WeakKeyDictionary[BaseProcess, _Worker] = weakref.WeakKeyDictionary()
# Has the rank's process id until the end of step 0.
_recording_pids: set[int] = set()
# A later answer of such a worker would be read as that of the next request.
_timed_out_workers: set[_Worker] = set()
_connection_lock = threading.RLock()


def connect_worker_processes() -> None:
    """Call before set-up."""
    start, indexes = BaseProcess.start, itertools.count()
    _recording_pids.add(os.getpid())

    @functools.wraps(start)
    def start_process(process: Any) -> None:
        if os.getpid() not in _recording_pids or not _has_own_target(process):
            return start(process)
        connection, worker_connection = multiprocessing.Pipe()
        with worker_connection:
            vars(process)["run"] = functools.partial(_run_worker, process, worker_connection)
            try:
                start(process)
            finally:
                del vars(process)["run"]
        _workers[process] = _Worker(
            next(indexes), process.name, process.pid, os.getpid(), connection
        )
        _close_ended_workers()
        return None

    daemon_workers.request_activity = lambda process: _request_activity(_workers.get(process))
    BaseProcess.start = start_process  # type: ignore[method-assign, assignment]


class WorkerProcesses:
    """Create this after step 0. `report` shows a message to the user."""

    def __init__(
        self, output_directory: Path, report: Callable[[str], None], *, is_strict: bool
    ) -> None:
        self._pid, self._report, self._is_strict = os.getpid(), functools.cache(report), is_strict
        _recording_pids.clear()
        _close_ended_workers()
        self._workers = list(_workers.values())
        sources = {x: self._request(x, "track", output_directory) for x in self._wait_for_workers()}
        self._workers = [worker for worker in self._workers if sources[worker] is not None]
        counts = Counter(sources.values())
        self._competing_workers = [item for item in self._workers if counts[sources[item]] > 1]
        self._running_workers = [item for item in sources if not _has_ended(item)]

    def save(self) -> dict[int, Array]:
        """Return the variables of the workers, by `start_index`."""
        return {
            worker.start_index: np.frombuffer(data, np.uint8)
            for worker in self._wait_for_workers()
            if (data := self._request(worker, "save", worker in self._competing_workers))
        }

    def restore(self, sections: dict[int, Array]) -> None:
        """Invert `save`."""
        for worker in self._wait_for_workers():
            if worker.start_index in sections:
                self._request(worker, "restore", sections[worker.start_index].tobytes())

    def find_ended_worker(self) -> str | None:
        """Return the name of a worker that has ended since step 0. A replacement would have it."""
        workers = self._running_workers if os.getpid() == self._pid else []
        return next((worker.name for worker in workers if _has_ended(worker)), None)

    def wait_until_idle(self) -> None:
        """Wait until each worker waits for a request, or for the timeout."""
        self._wait_for_workers()

    def _wait_for_workers(self) -> list[_Worker]:
        """A replica of the rank has none."""
        if os.getpid() != self._pid or not self._workers:
            return []
        # A worker may pass its item to one that the same pass has already examined.
        wait_until(lambda: self._are_idle() and self._are_idle())
        return list(self._workers)

    def _are_idle(self) -> bool:
        feeders = (item for item in threading.enumerate() if item.name == "QueueFeederThread")
        # The first argument of such a thread has the items that are not in the pipe yet.
        return all(
            not getattr(thread, "_args", [None])[0] and get_activity(thread).is_idle
            for thread in feeders
        ) and WORKING_STATES.isdisjoint(map(_get_worker_activity, self._workers))

    def _request(self, worker: _Worker, method_name: str, argument: object) -> Any:
        """Call a method of `WorkerVariables`. Return None if `worker` cannot answer."""
        try:
            result = _call_method(worker, method_name, argument)
        except (EOFError, OSError, psutil.Error) as error:
            self._workers.remove(worker)
            result = error if isinstance(error, TimeoutError) else None
        if not isinstance(result, Exception):
            return result
        message = f"in the worker process {worker.name}, {result}"
        if isinstance(result, RelaunchRequiredError):
            raise RelaunchRequiredError(message)
        is_loss = isinstance(result, UnsavedVariableError) or method_name == "restore"
        if is_loss and self._is_strict:
            raise UnsavedVariableError(f"{message}. Keep the data in the state")
        self._report(f"checkpoints omit the variables of a process, since {message}")
        return None


def _has_own_target(process: Any) -> bool:
    target = vars(process).get("_target") or type(process).run
    module_name = getattr(getattr(target, "func", target), "__module__", None)
    return "run" not in vars(process) and is_own_module(module_name)


def _has_ended(worker: _Worker) -> bool:
    """A connection without a pending request is readable only once its process has ended."""
    with _connection_lock:
        connection = worker.connection
        return worker not in _timed_out_workers and bool(connection.closed or connection.poll())


def _close_ended_workers() -> None:
    with _connection_lock:
        for process, worker in list(_workers.items()):
            if _has_ended(worker):
                _workers.pop(process).connection.close()


def _get_worker_activity(worker: _Worker) -> Activity:
    activity = get_process_activity(worker.pid)
    return (
        (_request_activity(worker) or activity) if activity is Activity.AWAITING_ITEM else activity
    )


def _request_activity(worker: _Worker | None) -> Activity | None:
    """Return None if `worker` cannot answer, or if this process is a replica of its rank."""
    if worker and worker.parent_pid == os.getpid():
        with contextlib.suppress(EOFError, OSError, psutil.Error):
            if isinstance(activity := _call_method(worker, "get_activity", None), Activity):
                return activity
    return None


def _call_method(worker: _Worker, method_name: str, argument: object) -> Any:
    with _connection_lock:
        if worker in _timed_out_workers:
            raise TimeoutError(_TIMEOUT_MESSAGE)
        worker.connection.send((method_name, argument))
        _wait_for_answer(worker)
        answer, daemon_workers.report_cpu_seconds[worker.pid] = worker.connection.recv()
        return answer


def _wait_for_answer(worker: _Worker) -> None:
    """Raise `TimeoutError` if `worker` uses no CPU time, as while it blocks with the GIL."""
    counts = Counter[float]()
    while not worker.connection.poll(1):
        counts[cpu_seconds := sum(psutil.Process(worker.pid).cpu_times()[:2])] += 1
        if counts[cpu_seconds] > COMPLETION_TIMEOUT_SECONDS:
            _timed_out_workers.add(worker)
            raise TimeoutError(_TIMEOUT_MESSAGE)


def _run_worker(process: BaseProcess, connection: Any) -> None:
    del vars(process)["run"]
    # The thread inherits the mask, so that each signal interrupts the program's own wait.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        _thread.start_new_thread(_serve_requests, (connection,))
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    process.run()


def _serve_requests(connection: Any) -> None:
    variables = WorkerVariables()
    with connection, contextlib.suppress(EOFError, OSError):
        while True:
            connection.send((_answer_request(variables, *connection.recv()), time.thread_time()))


def _answer_request(variables: WorkerVariables, method_name: str, argument: object) -> object:
    try:
        return getattr(variables, method_name)(argument)
    except (RelaunchRequiredError, UnsavedVariableError) as error:
        return type(error)(str(error))
    except Exception as error:  # A library's code runs here, and its error may have no pickle.
        return RuntimeError(str(error))
