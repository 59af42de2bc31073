"""Records what steps get from their child processes, since a replica has none."""

import concurrent.futures
import contextlib
import functools
import io
import multiprocessing.pool
import os
import pickle
import subprocess
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from tideover.system_calls import create_memory_file

MAX_RESULT_BYTES = 64 << 20
_FUNCTIONS: dict[Any, tuple[str, ...]] = {
    os: ("system",),
    subprocess.Popen: ("_execute_child", "communicate", "poll", "send_signal", "wait"),
    multiprocessing.pool.Pool: ("apply", "map", "starmap"),
    concurrent.futures.ProcessPoolExecutor: ("submit",),
}
_PIPE_METHODS = ("read", "readall", "readinto")
_PROCESS_ATTRIBUTES = ("pid", "returncode")

# Gets a function's name, a call of the original, and the first argument.
_Interceptor = Callable[[str, Callable[[], Any], Any], Any]


@contextlib.contextmanager
def record_child_results(results: list[bytes]) -> Iterator[None]:
    """Append the outcome of each outermost call in the main thread, or b"" if it has no pickle.

    Only the rank's own forked copies read `results`.
    """
    lock, free_bytes = threading.Lock(), MAX_RESULT_BYTES
    futures: dict[int, concurrent.futures.Future[Any]] = {}

    def encode_outcome(*fields: Any) -> bytes:
        nonlocal free_bytes
        with contextlib.suppress(Exception):  # Any result's `__reduce__` runs here.
            free_bytes -= len(data := pickle.dumps(fields) if free_bytes > 0 else b"")
            return data
        return b""

    def record_future(index: int, future: Any, timeout: float | None = None) -> Any:
        """Replaces `future.result`, since the program may change the result in place."""
        result = type(future).result(future, timeout)
        if futures.pop(index, None):
            vars(future).pop("result", None)
            results[index] = encode_outcome("submit", result, None, {})
        return result

    def record_call(name: str, call: Callable[[], Any], owner: Any) -> Any:
        if not (_is_main_thread() and free_bytes > 0 and lock.acquire(blocking=False)):
            return call()
        results.append(b"")
        try:
            result = call()
        except Exception as error:
            results[-1] = encode_outcome(name, None, error, _get_attributes(owner))
            raise
        finally:
            lock.release()
        if name != "submit":
            results[-1] = encode_outcome(name, result, None, _get_attributes(owner))
            return result
        result.result = functools.partial(record_future, len(results) - 1, result)
        futures[len(results) - 1] = result
        return result

    with contextlib.ExitStack() as patches:
        _intercept_calls(patches, record_call)
        yield
    for index, future in list(futures.items()):
        with contextlib.suppress(Exception):  # It is pending, has failed or was cancelled.
            record_future(index, future, 0)
        vars(future).pop("result", None)


def replay_child_results(results: list[bytes], on_call: Callable[[], None]) -> None:
    """Make the calls return `results` in turn, after `on_call`. Any other call ends the process."""
    pending = iter(results)

    def replay_call(name: str, _call: Callable[[], Any], owner: Any) -> Any:
        data = next(pending, b"") if _is_main_thread() else b""
        if not data or (fields := pickle.loads(data))[0] != name:
            os._exit(0)
        on_call()
        _, result, error, attributes = fields
        for key, value in attributes.items():
            setattr(owner, key, value)
        if error is not None:
            raise error
        if name == "submit":
            (future := concurrent.futures.Future[Any]()).set_result(result)
            return future
        return result

    _intercept_calls(patches := contextlib.ExitStack(), replay_call)
    # The originals make system calls that end a replica.
    _patch(patches, subprocess.Popen, "_internal_poll", lambda process, **_: process.returncode)
    _patch(patches, subprocess.Popen, "_get_devnull", lambda _: os.open(os.devnull, os.O_RDONLY))
    start_child = vars(subprocess.Popen)["_execute_child"]

    def start_without_pipes(process: Any, *arguments: Any) -> None:
        for stream in filter(None, (process.stdin, process.stdout, process.stderr)):
            os.dup2(descriptor := create_memory_file("pipe"), stream.fileno())
            os.close(descriptor)
        start_child(process, *arguments)

    _patch(patches, subprocess.Popen, "_execute_child", start_without_pipes)


def _intercept_calls(patches: contextlib.ExitStack, intercept: _Interceptor) -> None:
    """Pass the calls of `_FUNCTIONS`, and the reads of new children's pipes, to `intercept`."""
    patches.callback((is_closed := threading.Event()).set)

    def read_pipe(reference: Callable[[], Any], name: str, *arguments: Any) -> Any:
        call = functools.partial(getattr(io.FileIO, name), pipe := reference(), *arguments)
        if is_closed.is_set():
            return call()
        if name != "readinto":
            return intercept(name, call, pipe)
        buffer = memoryview(arguments[0]).cast("B")
        if (data := read_pipe(reference, "read", len(buffer))) is None:
            return None
        buffer[: len(data)] = data
        return len(data)

    def wrap_function(name: str, function: Any) -> Any:
        @functools.wraps(function)
        def call_function(*arguments: Any, **keywords: Any) -> Any:
            call = functools.partial(function, *arguments, **keywords)
            owner: Any = next(iter(arguments), None)
            if is_closed.is_set() or isinstance(owner, multiprocessing.pool.ThreadPool):
                return call()
            streams = (owner.stdout, owner.stderr) if name == "_execute_child" else ()
            for stream in filter(None, streams):
                pipe = getattr(buffer := getattr(stream, "buffer", stream), "raw", buffer)
                for method in _PIPE_METHODS:
                    setattr(pipe, method, functools.partial(read_pipe, weakref.ref(pipe), method))
            return intercept(name, call, owner)

        if call_function.__module__ == "posix":  # A pool pickles `os.system` by its name.
            call_function.__module__ = "os"
        return call_function

    for owner, names in _FUNCTIONS.items():
        for name in names:
            _patch(patches, owner, name, wrap_function(name, getattr(owner, name)))


def _patch(patches: contextlib.ExitStack, owner: Any, name: str, function: Any) -> None:
    """Closing `patches` undoes the assignment, unless the program has made another."""
    original = getattr(owner, name)
    setattr(owner, name, function)

    @patches.callback
    def restore_original() -> None:
        if getattr(owner, name) is function:
            setattr(owner, name, original)


def _get_attributes(owner: Any) -> dict[str, Any]:
    names = _PROCESS_ATTRIBUTES if isinstance(owner, subprocess.Popen) else ()
    return {name: getattr(owner, name, None) for name in names}


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
