"""One process whose client has attached: its engine, its sockets and its words."""

import contextlib
import errno
import os
import resource
import socket
import struct
from collections import deque

from tideover.mpi.calls import ControlPlane
from tideover.mpi.data_plane.client import Client
from tideover.mpi.data_plane.constants import CONNECTION_NOTICE
from tideover.mpi.hosting.arena import Arena
from tideover.mpi.hosting.cache import Cache
from tideover.mpi.hosting.stages import ProcessMemory
from tideover.mpi.settings import MpiSettings
from tideover.support.channel import send_descriptors
from tideover.support.limits import get_descriptor_limit
from tideover.support.memory_order import fence_weak_memory
from tideover.support.socket_holder import HeldSocket

MESSAGE = struct.Struct("<4q")
# A rank reads no notice while it computes. Those of all ranks may take this share of the user's
# limit of descriptors in flight, so that a checkpoint can still pass its own.
_IN_FLIGHT_SHARE = 1 / 8


class Process:
    """Only one process of a rank `communicates`. Others, such as its children, make local calls.

    Attributes:
        control_plane: The rank's if it `communicates`, or else a copy.
        control: The socket of its requests, while it is attached to this incarnation.
    """

    def __init__(
        self,
        settings: MpiSettings,
        rank: int,
        control_plane: ControlPlane,
        identity: tuple[int, int, int],
        communicates: bool,
        arena: Arena | None,
    ) -> None:
        """`identity` is the pid, the address of the client's variables and their token."""
        self.rank, self.communicates, self.control_plane = rank, communicates, control_plane
        self.pid, self.client_address, self.token = identity
        self.memory = ProcessMemory(self.pid)
        self.arena = arena or Arena(settings, rank, communicates, self.pid)
        self.arena.select()
        self.plane = self.arena.plane
        self.cache = Cache(self.plane, control_plane, settings)
        self.control: socket.socket | None = None
        self._program_soft_limit = -1
        self._notice_socket: socket.socket | None = None
        self._notices: deque[tuple[bytes, int | HeldSocket | None]] = deque()
        in_flight_count = int(_IN_FLIGHT_SHARE * get_descriptor_limit())
        self._max_unread_count = max(1, in_flight_count // settings.local_rank_count)

    def read_client(self) -> Client | None:
        """Return a copy of the client's variables, or None after an exit or an exec."""
        try:
            client = self.memory.read_structure(Client, self.client_address)
        except OSError as error:
            if error.errno not in (errno.ESRCH, errno.EFAULT):
                raise
            return None
        fence_weak_memory()  # A thread that has left the engine has written all of its state.
        return client if client.token == self.token else None

    def write_client(self, field: str, value: int) -> None:
        """Do nothing if the process has ended."""
        try:
            if self.read_client() is not None:  # Its fence releases the changes of the arena.
                self.memory.write_word(Client, self.client_address, field, value)
        except ProcessLookupError:
            pass

    def send_reply(self, value: int = 0) -> None:
        assert self.control is not None
        self.control.send(MESSAGE.pack(value, 0, 0, 0))

    def raise_descriptor_limit(self) -> None:
        """Let a restored client that is attaching open descriptors, even if the program has all.

        The engine returns to the program's soft limit, which the reply to `ATTACH_REQUEST` has.
        """
        if self.control is not None or self._program_soft_limit >= 0:
            return
        if (client := self.read_client()) is not None and client.entered_count:
            soft_limit, hard_limit = resource.prlimit(self.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(self.pid, resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
            self._program_soft_limit = soft_limit

    def open_notice_socket(self) -> None:
        """Reply to `ATTACH_REQUEST`."""
        self._notice_socket, other_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._notice_socket.setblocking(False)
        assert self.control is not None
        upper_part = self.arena.get_upper_part()
        reply = MESSAGE.pack(self._program_soft_limit, *upper_part)
        with other_end:
            send_descriptors(self.control, reply, [other_end.fileno()])
        if any(upper_part):
            send_descriptors(self.control, reply, [self.arena.descriptor])

    def queue_notice(
        self, kind: int, first: int, second: int = 0, descriptor: int | HeldSocket | None = None
    ) -> None:
        """Take ownership of a connection's `descriptor`. The caller ends with `flush_notices`."""
        self._notices.append((MESSAGE.pack(kind, first, second, 0), descriptor))
        self.plane.notice_count += 1

    def flush_notices(self) -> bool:
        """Return False if the socket, or the user's limit of descriptors in flight, is full."""
        while self._notices and self._notice_socket is not None:
            message, descriptor = self._notices[0]
            if descriptor is not None and self._has_many_unread_notices():
                return False
            try:
                with contextlib.ExitStack() as stack:
                    if isinstance(descriptor, HeldSocket):
                        descriptor = stack.enter_context(descriptor.borrow_socket()).fileno()
                    descriptors = [] if descriptor is None else [descriptor]
                    socket.send_fds(self._notice_socket, [message], descriptors)
            except ConnectionError:
                pass  # The process has ended.
            except OSError as error:
                if error.errno not in (errno.EAGAIN, errno.ETOOMANYREFS):
                    raise
                return False
            self._discard_notice()
        return True

    def _has_many_unread_notices(self) -> bool:
        sent_count = self.plane.notice_count - len(self._notices)
        unread_count = sent_count - self.plane.handled_notice_count
        return unread_count >= self._max_unread_count and self.read_client() is not None

    def _discard_notice(self) -> None:
        message, descriptor = self._notices.popleft()
        if isinstance(descriptor, HeldSocket):
            descriptor.close()
        elif descriptor is not None and MESSAGE.unpack(message)[0] >= CONNECTION_NOTICE:
            os.close(descriptor)

    def close(self) -> None:
        while self._notices:
            self._discard_notice()
        for connection in (self.control, self._notice_socket):
            if connection is not None:
                connection.close()
        self.arena.close()
