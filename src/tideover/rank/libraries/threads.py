"""Waits for the threads that a saved library has started, and replaces their handles."""

import contextlib
import ctypes
import os
import threading
import time
from collections.abc import Iterator

import numpy as np

from tideover.rank.libraries.shared_objects import SharedObject, Words, list_shared_objects

THREAD_SYMBOLS = rb"pthread_create|_M_start_thread\w+"
THREAD_PREFIX = "thread "
TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 0.002
_GET_ROBUST_LIST = {"x86_64": 274, "aarch64": 100}
# In glibc's `struct pthread`, the start routine is at most this far above the robust list.
_DESCRIPTOR_BYTES = 1024
# The thread-local data and the outermost frames are at most this far below it.
_STACK_BYTES = 1 << 20

_libc = ctypes.CDLL(None)


class LibraryThreads:
    """`libraries` is the growing list of the saved ones."""

    def __init__(self, libraries: list[SharedObject]) -> None:
        self._libraries = libraries

    def wait_for_threads(self) -> str | None:
        """Return the name of a library that still has a thread after `TIMEOUT_SECONDS`."""
        libraries, deadline = self._list_libraries(), time.monotonic() + TIMEOUT_SECONDS
        while libraries and (name := next(_list_active_names(libraries), None)):
            if time.monotonic() > deadline:
                return name
            time.sleep(_POLL_SECONDS)
        return None

    def find_handles(self, values: Words) -> dict[int, str]:
        """Return a key for each `pthread_t` of an ended thread. On x86-64 it points to itself."""
        if not self._list_libraries():
            return {}
        heads = list(_list_robust_lists(set()))
        return {
            value: f"{THREAD_PREFIX}{value}"
            for value in np.unique(values[values % 64 == 0]).tolist()
            if _read_words(value, 24).tolist()[::2] == [value, value]
            if not any(0 <= head - value < _DESCRIPTOR_BYTES for head in heads)
        }

    def _list_libraries(self) -> list[SharedObject]:
        return [item for item in self._libraries if item.has_symbol(THREAD_SYMBOLS)]


def create_ended_thread() -> int:
    """Return the handle of a thread that does nothing, and that the library may join."""
    handle = ctypes.c_size_t()
    if code := _libc.pthread_create(ctypes.byref(handle), None, _libc.labs, None):
        raise OSError(code, os.strerror(code))
    return handle.value


def _list_active_names(libraries: list[SharedObject]) -> Iterator[str]:
    runtimes = [item for item in list_shared_objects() if item.name.startswith("libstdc++")]
    for head in _list_robust_lists({thread.native_id for thread in threading.enumerate()}):
        words = _read_words(head, _DESCRIPTOR_BYTES)
        if any(_has_code_address(item, words) for item in runtimes):  # A `std::thread`.
            words = _read_words(head - _STACK_BYTES, _STACK_BYTES)
        # A thread that has not run yet has no robust list.
        yield from (item.name for item in libraries if not head or _has_code_address(item, words))


def _list_robust_lists(excluded_ids: set[int | None]) -> Iterator[int]:
    """Yield an address in each thread's descriptor, which the kernel knows even while it runs."""
    head, size = ctypes.c_size_t(), ctypes.c_size_t()
    number = _GET_ROBUST_LIST[os.uname().machine]
    for thread_id in set(map(int, os.listdir("/proc/self/task"))) - excluded_ids:
        if not _libc.syscall(number, thread_id, ctypes.byref(head), ctypes.byref(size)):
            yield head.value


def _has_code_address(library: SharedObject, words: Words) -> bool:
    return bool(((library.base <= words) & (words < library.dynamic)).any())


def _read_words(address: int, byte_count: int) -> Words:
    with contextlib.suppress(OSError), open("/proc/self/mem", "rb", buffering=0) as file:
        return np.frombuffer(os.pread(file.fileno(), byte_count, address), np.int64)
    return np.zeros(0, np.int64)
