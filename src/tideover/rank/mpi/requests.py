"""mpi4py's Status, Request and Prequest."""

import os
import pickle
import weakref
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, Self

from tideover.errors import ProgramError
from tideover.rank.mpi.buffers import parse_buffer
from tideover.rank.mpi.datatypes import BYTE, Datatype
from tideover.rank.mpi.setup_objects import record_setup_object
from tideover.rank.mpi.unsupported import (
    HANDLE_ALTERNATIVES,
    REQUEST_ALTERNATIVES,
    STATUS_ALTERNATIVES,
    add_unsupported_methods,
)
from tideover.transport.engine.bindings import finish_operation, is_open, withdraw_receive
from tideover.transport.layouts import unpack_view
from tideover.transport.messages import (
    ANY_SOURCE,
    ANY_TAG,
    PROC_NULL,
    UNDEFINED,
    create_signature,
)
from tideover.transport.pending import Pending, PendingCall, Receive

if TYPE_CHECKING:
    from tideover.rank.mpi.point_to_point import PointToPoint


class Status:
    """The source, tag and size in bytes (`count`) of a message."""

    def __init__(self, status: "Status | None" = None) -> None:
        self.error = 0
        self.update(ANY_SOURCE, ANY_TAG, 0)
        if status is not None:
            vars(self).update(vars(status))

    def update(self, source: int, tag: int, count: int) -> None:
        self.source = source
        self.tag = tag
        self.count = count
        self.cancelled = False

    def Get_source(self) -> int:
        return self.source

    def Get_tag(self) -> int:
        return self.tag

    def Get_error(self) -> int:
        return self.error

    def Set_source(self, source: int) -> None:
        self.source = source

    def Set_tag(self, tag: int) -> None:
        self.tag = tag

    def Set_error(self, error: int) -> None:
        self.error = error

    def Set_cancelled(self, flag: bool) -> None:
        self.cancelled = flag

    def Set_elements(self, datatype: Datatype, count: int) -> None:
        self.count = count * datatype.dtype.itemsize

    def Get_count(self, datatype: Datatype = BYTE) -> int:
        count, remainder = divmod(self.count, max(datatype.size, 1))
        return UNDEFINED if remainder else count

    def Get_elements(self, datatype: Datatype) -> int:
        count = datatype.count_elements(self.count)
        return UNDEFINED if count is None else count

    def Is_cancelled(self) -> bool:
        return self.cancelled


add_unsupported_methods(Status, STATUS_ALTERNATIVES)

Statuses = list[Status] | None


def load_object(receive: Receive) -> Any:
    """As in mpi4py, an empty message from a buffer send is None."""
    return pickle.loads(receive.buffer) if receive.size else None


def unpack_items(receive: Receive) -> None:
    unpack_view(receive.buffer, receive.size)


# The operation of a request whose receive was withdrawn. It is the handle of no operation.
_CANCELLED = 0


class Request:
    """A nonblocking operation. It is active while `_comm` is set.

    `_operation` is None if there is nothing to wait for: the send is complete or discarded, or the
    peer is PROC_NULL.
    """

    __slots__ = ("_comm", "_operation")

    _comm: "PointToPoint | None"
    _operation: Pending | None

    def __new__(
        cls, request: "Request | PointToPoint | None" = None, operation: Pending | None = None
    ) -> Self:
        """A program passes a request to copy, as in mpi4py. A communicator passes itself."""
        self = super().__new__(cls)
        if isinstance(request, Request):
            self._comm, self._operation = request._comm, request._operation
        else:
            self._comm, self._operation = request, operation
        return self

    def __bool__(self) -> bool:
        return self._comm is not None

    def __eq__(self, other: object) -> bool:
        return self is other or (isinstance(other, Request) and not self and not other)

    def wait(self, status: Status | None = None) -> Any:
        comm, operation = self._comm, self._operation
        self._comm = self._operation = None
        source, tag, size = ANY_SOURCE if comm is None else PROC_NULL, ANY_TAG, 0
        if comm is None or operation is None:
            pass
        elif isinstance(operation, int):
            outcome = finish_operation(comm._owner.engine, operation)
            if outcome is not None and status is not None:
                source, tag, size = comm._members.index(outcome[0]), outcome[1], outcome[2]
        elif operation in comm._owner.open_operations:  # Otherwise a rollback has ended it.
            comm._owner.open_operations.discard(operation)
            if isinstance(operation, Receive):
                comm._finish_receive(operation, status)
                return None if operation.convert is None else operation.convert(operation)
            for epilogue in operation.epilogues:
                epilogue()
            operation.epilogues.clear()
        if status is not None:
            status.update(source, tag, size)
            status.cancelled = operation == _CANCELLED
        return None

    def Wait(self, status: Status | None = None) -> bool:
        self.wait(status)
        return True

    def test(self, status: Status | None = None) -> tuple[bool, Any]:
        if _find_complete([self], "Testall") is None:
            return False, None
        return True, self.wait(status)

    def Test(self, status: Status | None = None) -> bool:
        return self.test(status)[0]

    def Cancel(self) -> None:
        """Withdraw a receive that no message has matched. Any other operation completes."""
        self._discard_abandoned_operation()
        operation = self._operation
        if self._comm is None or not isinstance(operation, (int, Receive)):
            return
        endpoint = self._comm._owner
        handle = operation.handle if isinstance(operation, Receive) else operation
        is_cancelled = withdraw_receive(endpoint.engine, handle)
        if endpoint.log is not None and isinstance(operation, Receive):
            is_cancelled = endpoint.log.transfer_object(create_signature("Cancel"), 0, is_cancelled)
        if is_cancelled:
            endpoint.open_operations.discard(operation)
            self._operation = _CANCELLED

    cancel = Cancel

    def Free(self) -> None:
        """Give up a send, which still completes by the end of the step."""
        if self._is_open():
            raise ProgramError(
                "An active receive, synchronous send or collective cannot be freed. "
                "Complete it with Wait or Test."
            )
        self._comm = self._operation = None

    free = Free

    def _discard_abandoned_operation(self) -> None:
        """Become inactive if a rollback has ended the receive or the collective."""
        if type(self._operation) in (Receive, PendingCall) and not self._is_open():
            self._comm = self._operation = None

    def _is_open(self) -> bool:
        """Return whether the operation must be completed. A rollback ends that."""
        if self._comm is None:
            return False
        endpoint = self._comm._owner
        if isinstance(self._operation, int):
            return is_open(endpoint.engine, self._operation)
        return self._operation in endpoint.open_operations

    @classmethod
    def waitall(cls, requests: Sequence["Request"], statuses: Statuses = None) -> list[Any]:
        if statuses is None:
            return [request.wait() for request in requests]
        statuses.extend(Status() for _ in range(len(requests) - len(statuses)))
        return [request.wait(status) for request, status in zip(requests, statuses, strict=False)]

    @classmethod
    def Waitall(cls, requests: Sequence["Request"], statuses: Statuses = None) -> bool:
        cls.waitall(requests, statuses)
        return True

    @classmethod
    def testall(
        cls, requests: Sequence["Request"], statuses: Statuses = None
    ) -> tuple[bool, list[Any] | None]:
        if _find_complete(requests, "Testall") is None:
            return False, None
        return True, cls.waitall(requests, statuses)

    @classmethod
    def Testall(cls, requests: Sequence["Request"], statuses: Statuses = None) -> bool:
        return cls.testall(requests, statuses)[0]

    @classmethod
    def waitany(
        cls, requests: Sequence["Request"], status: Status | None = None
    ) -> tuple[int, Any]:
        index, _, result = _complete_any(requests, status, "Waitany")
        return index, result

    @classmethod
    def Waitany(cls, requests: Sequence["Request"], status: Status | None = None) -> int:
        return cls.waitany(requests, status)[0]

    @classmethod
    def testany(
        cls, requests: Sequence["Request"], status: Status | None = None
    ) -> tuple[int, bool, Any]:
        return _complete_any(requests, status, "Testany")

    @classmethod
    def Testany(
        cls, requests: Sequence["Request"], status: Status | None = None
    ) -> tuple[int, bool]:
        return cls.testany(requests, status)[:2]

    @classmethod
    def waitsome(cls, requests: Sequence["Request"], statuses: Statuses = None) -> tuple[Any, Any]:
        return _complete_some(requests, statuses, "Waitsome")

    @classmethod
    def Waitsome(cls, requests: Sequence["Request"], statuses: Statuses = None) -> Any:
        return cls.waitsome(requests, statuses)[0]

    @classmethod
    def testsome(cls, requests: Sequence["Request"], statuses: Statuses = None) -> tuple[Any, Any]:
        return _complete_some(requests, statuses, "Testsome")

    @classmethod
    def Testsome(cls, requests: Sequence["Request"], statuses: Statuses = None) -> Any:
        return cls.testsome(requests, statuses)[0]


add_unsupported_methods(Request, REQUEST_ALTERNATIVES)


class Prequest(Request):
    """A persistent request. `_start` begins one operation."""

    __slots__ = ("__weakref__", "_call", "_copies", "_setup_start", "_start")

    _start: Callable[[], Request] | None
    _copies: "list[weakref.ref[Prequest]]"  # All references to this request, which share the list.
    _call: tuple[Any, ...] | None  # The communicator, the method's name and its arguments.

    def __new__(cls, request: Request | Callable[[], Request] | None = None) -> Self:
        self = super().__new__(cls, request if isinstance(request, Request) else None)
        self._start, self._copies = None if isinstance(request, Request) else request, []
        self._call = None
        if isinstance(request, Prequest):
            self._start, self._copies = request._start, request._copies
        self._copies[:] = [item for item in self._copies if item() is not None]
        self._copies.append(weakref.ref(self))
        record_setup_object(self)
        return self

    def __bool__(self) -> bool:
        return self._start is not None

    def Start(self) -> None:
        if self._start is None:
            raise ProgramError("Start was called on a persistent request that has been freed.")
        if self._is_open():
            raise ProgramError("Start was called on an active request. Call Wait or Test first.")
        request = self._start()
        for reference in self._copies:
            if (copy := reference()) is not None:
                copy._comm, copy._operation = request._comm, request._operation

    @classmethod
    def Startall(cls, requests: Sequence["Prequest"]) -> None:
        for request in requests:
            request.Start()

    def Free(self) -> None:
        super().Free()
        self._start = None

    free = Free

    def _set_creating_call(self, *call: Any) -> Self:
        self._call = call
        return self

    def _get_creating_call(self) -> tuple[Any, ...] | None:
        """Return None unless a repetition of that call gives an equivalent request."""
        is_inactive = self._start is not None and self._comm is None
        return self._call if is_inactive and len(self._copies) == 1 else None

    def _save_setup_status(self) -> "PointToPoint | None":
        """Only a standard send can be active at a step boundary, and it is complete there."""
        self._setup_start = self._start
        return self._comm

    def _restore_setup_status(self, status: "PointToPoint | None", is_freed: bool) -> None:
        self._comm, self._start = (None, None) if is_freed else (status, self._setup_start)
        self._operation = None


class Message:
    """A message that a matched probe has taken. It is an open receive of bytes."""

    def __init__(self, message: "Message | Request | None" = None) -> None:
        self._request: Request | None = (
            message._request if isinstance(message, Message) else message
        )

    def __bool__(self) -> bool:
        return self._request is not None

    def __eq__(self, other: object) -> bool:
        return self is other or (isinstance(other, Message) and not self and not other)

    @classmethod
    def Probe(
        cls, comm: Any, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> Any:
        return comm.Mprobe(source, tag, status)

    @classmethod
    def Iprobe(
        cls, comm: Any, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> Any:
        return comm.Improbe(source, tag, status)

    probe = Probe
    iprobe = Iprobe

    def free(self) -> None:
        """As in mpi4py, a message that is not received stays valid."""

    def irecv(self) -> Request:
        request, self._request = self._request, None
        if request is None:
            raise ProgramError("The message is MESSAGE_NULL or has been received.")
        return request

    def recv(self, status: Status | None = None) -> Any:
        return self.irecv().wait(status)

    def Irecv(self, buf: Any) -> Request:
        view = parse_buffer(buf, True, False)[0]

        def copy_payload(receive: Receive) -> None:
            if receive.size > len(view):
                raise ProgramError(
                    f"Message truncated: it has {receive.size} bytes, "
                    f"but the receive buffer holds {len(view)} bytes."
                )
            view[: receive.size], receive.buffer = receive.buffer, view
            unpack_items(receive)

        request = self.irecv()
        if isinstance(request._operation, Receive):
            request._operation.convert = copy_payload
        return request

    def Recv(self, buf: Any, status: Status | None = None) -> None:
        self.Irecv(buf).wait(status)


add_unsupported_methods(Message, HANDLE_ALTERNATIVES)


def _find_complete(requests: Sequence[Request], call_name: str) -> list[int] | None:
    """Return the indices of the complete active requests, or None if a test is unsuccessful.

    The outcome depends on timing, so it is logged.
    """
    for request in requests:
        request._discard_abandoned_operation()
    comm = next((request._comm for request in requests if request._comm is not None), None)
    if comm is None:
        return []
    endpoint = comm._owner
    active = {
        index: request._operation
        for index, request in enumerate(requests)
        if request._comm is not None
    }
    required_count = len(active) if call_name == "Testall" else 1

    def list_complete() -> list[int] | None:
        indices = [
            index for index, item in active.items() if not item or endpoint.is_complete(item)
        ]
        return indices if len(indices) >= required_count else None

    def describe() -> str:
        return (
            f"{call_name}({', '.join(endpoint.describe(item) for item in active.values() if item)})"
        )

    indices = None
    if not endpoint.is_replaying:
        while (indices := list_complete()) is None:
            if endpoint.poll():
                continue
            if call_name.startswith("Test"):
                os.sched_yield()
                break
            endpoint.wait_for_progress(describe)
    if endpoint.log is not None:
        signature = create_signature(call_name, size=len(requests))
        indices = endpoint.log.transfer_poll(signature, 0, indices)
    return indices


def _complete_any(
    requests: Sequence[Request], status: Status | None, call_name: str
) -> tuple[int, bool, Any]:
    indices = _find_complete(requests, call_name)
    if indices is None:
        return UNDEFINED, False, None
    if not indices:
        return UNDEFINED, True, Request().wait(status)
    return indices[0], True, requests[indices[0]].wait(status)


def _complete_some(
    requests: Sequence[Request], statuses: Statuses, call_name: str
) -> tuple[list[int] | None, list[Any] | None]:
    indices = _find_complete(requests, call_name)
    if indices is None:
        return [], []
    if not indices:
        return None, None
    return indices, Request.waitall([requests[index] for index in indices], statuses)
