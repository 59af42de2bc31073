"""Notices unread items in the queues and pipes of `multiprocessing`, which no checkpoint holds."""

import fcntl
import os
import socket
import stat
import subprocess
import sys
import termios
import threading
import weakref
from collections.abc import Iterable
from typing import Any

from tideover.rank.outside.shared_contents import is_instance_of
from tideover.rank.outside.worker_locals import wait_until


class _Channel:
    """A queue or a connection. Every process of a rank has the items from step 0 by itself.

    Attributes:
        has_lost_first_items: A step has read an item that a replacement would read again.
    """

    def __init__(self, name: str, owner: Any) -> None:
        self.name, self._reference = name, weakref.ref(owner)
        self._initial_size = _get_unread_size(owner)
        self.has_lost_first_items = self._has_new_items = False
        if self._initial_size and _is_queue_proxy(owner):
            for method_name in ("get", "get_nowait", "put", "put_nowait"):
                self._observe_method(owner, method_name, is_read=method_name.startswith("get"))
        elif self._initial_size:
            self._observe_method(getattr(owner, "_reader", owner), "_recv", is_read=True)
            self._observe_method(getattr(owner, "_writer", owner), "_send", is_read=False)

    def has_unsaved_items(self) -> bool:
        size = _get_unread_size(self._reference())
        return size > 0 and (size != self._initial_size or self._has_new_items)

    def _observe_method(self, owner: Any, method_name: str, *, is_read: bool) -> None:
        """The size alone does not show that a step has exchanged an item for another."""
        method = weakref.WeakMethod(getattr(owner, method_name))

        def call_method(*arguments: Any, **keywords: Any) -> Any:
            is_step = threading.current_thread() is threading.main_thread()
            self.has_lost_first_items |= is_read and is_step
            self._has_new_items |= not is_read
            return method()(*arguments, **keywords)  # type: ignore[misc]

        vars(owner)[method_name] = call_method


class ProcessChannels:
    """Create this after step 0, once the workers wait. `objects` are the program's, by name.

    Attributes:
        child_names: The names of the running children of `subprocess` that accept input.
    """

    def __init__(self, objects: Iterable[tuple[str, Any]]) -> None:
        self._pid, self._has_timed_out = os.getpid(), False
        self._channels: list[_Channel] = []
        self.child_names: list[str] = []
        for name, value in objects:
            if _is_channel(value):
                self._channels.append(_Channel(name, value))
            elif type(value) is subprocess.Popen and value.stdin and not value.stdin.closed:
                self.child_names += [name] if value.returncode is None else []

    def wait_for_readers(self) -> None:
        """Wait until no channel has new items, or for the timeout."""
        self._has_timed_out = False
        self.find_unsaved_channel()

    def find_unsaved_channel(self) -> str | None:
        """Return the name of a channel whose items would differ in a replacement."""
        channels = self._channels if os.getpid() == self._pid else []  # A replica has no pipes.
        names = [item.name for item in channels if item.has_lost_first_items]

        def are_drained() -> bool:
            names[:] = (item.name for item in channels if item.has_unsaved_items())
            return not names

        if not names:
            wait_until(lambda: are_drained() or self._has_timed_out)
        self._has_timed_out = bool(names)
        return next(iter(names), None)


def _is_queue_proxy(value: Any) -> bool:
    is_proxy = is_instance_of(value, "multiprocessing.managers", "BaseProxy")
    return is_proxy and value._token.typeid in ("JoinableQueue", "Queue")


def _is_channel(value: Any) -> bool:
    """A network peer is no part of the program, and may send at any time."""
    if not is_instance_of(value, "multiprocessing.connection", "Connection"):
        return _is_queue_proxy(value) or any(
            is_instance_of(value, "multiprocessing.queues", x) for x in ("Queue", "SimpleQueue")
        )
    if value.closed or not stat.S_ISSOCK(os.fstat(value.fileno()).st_mode):
        return not value.closed
    # `SOCK_NONBLOCK` keeps a default timeout from changing the descriptor's mode.
    duplicate = socket.socket(
        socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK, 0, os.dup(value.fileno())
    )
    with duplicate:
        return duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_DOMAIN) == socket.AF_UNIX


def _get_unread_size(channel: Any) -> int:
    """Return a number of items or of bytes. A channel that is closed or released has none."""
    if channel is None or getattr(channel, "_closed", False):
        return 0
    try:
        if hasattr(channel, "qsize"):
            return int(channel.qsize())
        descriptor = getattr(channel, "_reader", channel).fileno()
        return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)
    except (EOFError, OSError):
        return 0
