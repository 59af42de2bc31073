"""Saves what a rank shares with its child processes: memory, events and a manager's containers."""

import ctypes
import functools
import mmap
import operator
import os
import pickle
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from tideover.rank.mappings import AlignedMemory
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.holders import ArrayContent, Content, Holder, WeakValue, resolve_value
from tideover.rank.outside.library_contents import ContentAccess
from tideover.rank.outside.search import Search
from tideover.state.format import Array
from tideover.state.memory import find_base, get_address

# What /proc/self/maps shows as the path of a mapping without a file.
_ANONYMOUS_PATH = re.compile(rb"|/dev/zero \(deleted\)|\[anon.*\]")
_PROXY_CLASS_NAMES = ("ArrayProxy", "DictProxy", "ListProxy", "NamespaceProxy", "ValueProxy")


class _MappingContent(ArrayContent):
    """`owner` covers `mapping`, and must not be read once that is closed."""

    def __init__(self, name: str, identifier: str, owner: Array, mapping: mmap.mmap) -> None:
        self._mapping = mapping
        self._byte_count = len(mapping)
        super().__init__(name, identifier, owner)

    @property
    def owner(self) -> Any:
        is_valid = not self._mapping.closed and len(self._mapping) == self._byte_count
        return resolve_value(self._owner) if is_valid else WeakValue(lambda: None)


def is_instance_of(value: Any, module_name: str, class_name: str) -> bool:
    """Like `isinstance`, without importing the module."""
    kind = getattr(sys.modules.get(module_name), class_name, None)
    return kind is not None and issubclass(type(value), kind)


def create_shared_contents(search: Search, state_arrays: Iterable[Array]) -> Iterator[Holder]:
    """Yield holders for the objects of `search`. `state_arrays` own the state's memory."""
    yield from _create_mapping_contents(search, state_arrays)
    for name, value in search.objects.items():
        if access := _find_access(value):
            yield Content(name, search.identifiers[name], value, *access)


def _create_mapping_contents(search: Search, state_arrays: Iterable[Array]) -> Iterator[Holder]:
    """A mapping of a file is an input or an output. Only a segment's creator restores it."""
    names: dict[mmap.mmap, str] = {}
    segment_mappings, arrays = set(), list(state_arrays)
    for name, value in search.objects.items():
        mapping = value
        if is_instance_of(value, "multiprocessing.shared_memory", "ShareableList"):
            value = value.shm
        if is_instance_of(value, "multiprocessing.shared_memory", "SharedMemory"):
            mapping = value._mmap if value._flags & os.O_CREAT else None
            segment_mappings.add(mapping)
        elif type(value) is np.ndarray:
            base, mapping = find_base(value)
            arrays.append(base)
        is_mapping = issubclass(type(mapping), mmap.mmap) and type(mapping) is not AlignedMemory
        if is_mapping and not mapping.closed:
            names.setdefault(mapping, name)
    for mapping, name in names.items():
        # Unlike `np.frombuffer`, this does not prevent `mapping.close`.
        dtype = np.dtype(np.uint8 if len(mapping) % 8 else np.uint64)
        view: Array = np.ndarray(len(mapping) // dtype.itemsize, dtype, mapping)
        if view.flags.writeable and (mapping in segment_mappings or _is_anonymous(view)):
            covers = (item for item in arrays if _covers_view(item, view))
            label, identifier = f"{name}[:]", search.identifiers[name]
            yield _MappingContent(label, identifier, next(covers, view), mapping)


def _covers_view(array: Array, view: Array) -> bool:
    is_plain = type(array) is np.ndarray and array.dtype.kind in "biufc"
    return (
        is_plain
        and array.flags.forc
        and array.flags.writeable
        and (get_address(array), array.nbytes) == (get_address(view), view.nbytes)
    )


def _is_anonymous(array: Array) -> bool:
    address = get_address(array)
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        fields = line.split(maxsplit=5)
        start, end = (int(item, 16) for item in fields[0].split(b"-"))
        if start <= address < end:
            return bool(_ANONYMOUS_PATH.fullmatch(b"".join(fields[5:])))
    return False


def _find_access(value: Any) -> ContentAccess | None:
    if is_instance_of(value, "multiprocessing.sharedctypes", "SynchronizedBase") or (
        issubclass(type(value), ctypes.Array.__bases__)
        and is_instance_of(
            getattr(value, "__dict__", {}).get("_wrapper"), "multiprocessing.heap", "BufferWrapper"
        )
    ):
        return ContentAccess(_get_bytes, _put_bytes, operator.eq)
    if is_instance_of(value, "multiprocessing.synchronize", "Event"):
        return ContentAccess(_get_event_flag, _put_event_flag, operator.eq)
    if is_instance_of(value, "asyncio.queues", "Queue"):
        return ContentAccess(_get_asyncio_items, _put_asyncio_items, _are_identical_items)
    if is_instance_of(value, "multiprocessing.managers", "BaseProxy") and (
        type(value).__name__ in (*_PROXY_CLASS_NAMES, "EventProxy")
    ):
        get = functools.partial(_call_in_process, os.getpid(), _get_referent)
        put = functools.partial(_call_in_process, os.getpid(), _put_referent)
        return ContentAccess(get, put, _are_same_referents)
    return None


def _view_bytes(value: Any) -> memoryview:
    data = value if issubclass(type(value), ctypes.Array.__bases__) else value.get_obj()
    return memoryview((ctypes.c_ubyte * ctypes.sizeof(data)).from_buffer(data)).cast("B")


def _get_bytes(value: Any) -> bytes:
    return _view_bytes(value).tobytes()


def _put_bytes(value: Any, data: bytes) -> None:
    """Equal bytes are not written, since a replica's shared memory is write-protected."""
    if _get_bytes(value) != data:
        _view_bytes(value)[:] = data


def _get_event_flag(event: Any) -> bool:
    """`is_set` writes to shared memory."""
    return bool(event._flag.get_value())


def _put_event_flag(event: Any, is_set: bool) -> None:
    if _get_event_flag(event) != is_set:
        (event.set if is_set else event.clear)()


def _get_asyncio_items(source: Any) -> list[Any]:
    """A loop that runs in another thread takes the items itself."""
    return [] if source._loop and source._loop.is_running() else list(source._queue)


def _put_asyncio_items(target: Any, items: list[Any]) -> None:
    for _ in _get_asyncio_items(target):
        target.get_nowait()
        target.task_done()
    for item in items:
        target.put_nowait(item)


def _are_identical_items(first: list[Any], second: list[Any]) -> bool:
    return list(map(id, first)) == list(map(id, map(resolve_value, second)))


def _call_in_process(pid: int, function: Callable[..., Any], *arguments: Any) -> Any:
    """A replica of the rank has no connection to a manager."""
    return function(*arguments) if os.getpid() == pid else ()


def _get_referent(proxy: Any) -> tuple[Any, ...]:
    """Return a tuple with a copy of the content, or an empty one if the manager has ended."""
    try:
        match type(proxy).__name__:
            case "EventProxy":
                return (proxy.is_set(),)
            case "ValueProxy":
                return (proxy.get(),)
            case "NamespaceProxy":
                return (vars(proxy._getvalue()),)
        return (proxy._getvalue(),)
    except (EOFError, OSError):
        return ()


def _put_referent(proxy: Any, content: tuple[Any, ...]) -> None:
    if not content:
        return
    if not (current := _get_referent(proxy)):
        raise RelaunchRequiredError("a step has shut down a manager since the checkpoint")
    (value,) = content
    match type(proxy).__name__:
        case "EventProxy":
            (proxy.set if value else proxy.clear)()
        case "ValueProxy":
            proxy.set(value)
        case "NamespaceProxy":
            for key in current[0]:
                delattr(proxy, key)
            for key, item in value.items():
                setattr(proxy, key, item)
        case "DictProxy":
            proxy.clear()
            proxy.update(value)
        case _:
            proxy[:] = value


def _are_same_referents(current: tuple[Any, ...], initial: tuple[Any, ...]) -> bool:
    """The pickles are only compared."""
    return not current or pickle.dumps(current) == pickle.dumps(initial)
