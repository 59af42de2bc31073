"""mpi4py's Status, Request and Prequest."""

import os
import pickle
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from tideover.comm.datatypes import BYTE, Datatype
from tideover.comm.messages import (
    ANY_SOURCE,
    ANY_TAG,
    PROC_NULL,
    UNDEFINED,
    Receive,
    Send,
    create_signature,
)
from tideover.comm.unsupported import REQUEST_ALTERNATIVES, add_unsupported_methods
from tideover.errors import ProgramError

if TYPE_CHECKING:
    from tideover.comm.point_to_point import PointToPoint


class Status:
    """The source, tag and size in bytes (`count`) of a message."""

    def __init__(self) -> None:
        self.error = 0
        self.update(ANY_SOURCE, ANY_TAG, 0)

    def update(self, source: int, tag: int, count: int) -> None:
        self.source = source
        self.tag = tag
        self.count = count

    def Get_source(self) -> int:
        return self.source

    def Get_tag(self) -> int:
        return self.tag

    def Get_error(self) -> int:
        return self.error

    def Get_count(self, datatype: Datatype = BYTE) -> int:
        count, remainder = divmod(self.count, datatype.size)
        return UNDEFINED if remainder else count

    Get_elements = Get_count

    def Is_cancelled(self) -> bool:
        return False


Statuses = list[Status] | None


class Request:
    """A nonblocking operation. It is active while `_comm` is set.

    `_operation` is None if there is nothing to wait for: the send is complete or discarded, or the
    peer is PROC_NULL.
    """

    __slots__ = ("_comm", "_is_object", "_operation", "_tag")

    def __init__(
        self,
        comm: "PointToPoint | None" = None,
        operation: Send | Receive | None = None,
        tag: int = 0,
        is_object: bool = False,
    ) -> None:
        self._comm = comm
        self._operation = operation
        self._tag = tag
        self._is_object = is_object

    def __bool__(self) -> bool:
        return self._comm is not None

    def __eq__(self, other: object) -> bool:
        return self is other or (isinstance(other, Request) and not self and not other)

    def wait(self, status: Status | None = None) -> Any:
        comm, operation = self._comm, self._operation
        self._comm = self._operation = None
        if comm is not None and type(operation) is Receive:
            comm._endpoint.open_receives.discard(operation)
            comm._finish_receive(operation, self._tag, status)
            return pickle.loads(operation.buffer) if self._is_object else None
        if comm is not None and operation is not None:
            comm._endpoint.wait(operation)
        if status is not None:
            status.update(ANY_SOURCE if comm is None else PROC_NULL, ANY_TAG, 0)
        return None

    def Wait(self, status: Status | None = None) -> bool:
        comm, operation = self._comm, self._operation
        if status is None and operation is None:
            self._comm = None
        elif (
            status is None
            and comm is not None
            and type(operation) is Receive
            and (endpoint := comm._endpoint).log is None
        ):
            self._comm = self._operation = None
            endpoint.open_receives.discard(operation)
            if not operation.is_complete:
                endpoint.wait_for_receive(operation)
        else:
            self.wait(status)
        return True

    def test(self, status: Status | None = None) -> tuple[bool, Any]:
        if _find_complete([self], "Testall") is None:
            return False, None
        return True, self.wait(status)

    def Test(self, status: Status | None = None) -> bool:
        return self.test(status)[0]

    def Free(self) -> None:
        """Give up a send, which still completes by the end of the step."""
        if self._is_receiving():
            raise ProgramError("An active receive cannot be freed. Complete it with Wait or Test.")
        self._comm = self._operation = None

    free = Free

    def _is_receiving(self) -> bool:
        # False for a receive that a rollback has cancelled.
        return self._comm is not None and self._operation in self._comm._endpoint.open_receives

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
    """A persistent request. `start` begins one operation."""

    __slots__ = ("_start",)

    def __init__(self, start: Callable[[], Request] | None = None) -> None:
        super().__init__()
        self._start = start

    def __bool__(self) -> bool:
        return self._start is not None

    def Start(self) -> None:
        if self._start is None:
            raise ProgramError("Start was called on a persistent request that has been freed.")
        if self._is_receiving():
            raise ProgramError("Start was called on an active receive. Call Wait or Test first.")
        request = self._start()
        self._comm, self._operation, self._tag = request._comm, request._operation, request._tag

    @classmethod
    def Startall(cls, requests: Sequence["Prequest"]) -> None:
        for request in requests:
            request.Start()

    def Free(self) -> None:
        super().Free()
        self._start = None

    free = Free


def _find_complete(requests: Sequence[Request], call_name: str) -> list[int] | None:
    """Return the indices of the complete active requests, or None if a test is unsuccessful.

    The outcome depends on timing, so it is logged.
    """
    comm = next((request._comm for request in requests if request._comm is not None), None)
    if comm is None:
        return []
    endpoint = comm._endpoint
    active = {
        index: request._operation
        for index, request in enumerate(requests)
        if request._comm is not None
    }
    required_count = len(active) if call_name == "Testall" else 1

    def list_complete() -> list[int] | None:
        indices = [index for index, item in active.items() if item is None or item.is_complete]
        return indices if len(indices) >= required_count else None

    def describe() -> str:
        return f"{call_name}({', '.join(item.describe() for item in active.values() if item)})"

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
