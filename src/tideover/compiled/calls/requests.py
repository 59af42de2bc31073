"""The handlers that complete requests."""

from collections.abc import Sequence
from itertools import islice

from tideover.compiled.calls.abi import OPEN_MPI
from tideover.compiled.calls.channel import encode_store
from tideover.compiled.calls.protocol import (
    COMPLETED_REQUEST,
    COMPLETION_SLOT_COUNT,
    COMPLETIONS_OFFSET,
    FIRST_CLIENT_REQUEST,
)
from tideover.compiled.calls.session import Session
from tideover.errors import ProgramError
from tideover.rank.mpi.api import REQUEST_NULL, UNDEFINED, Request, Status
from tideover.transport.pending import PendingCall

RequestArray = tuple[int, list[int]]  # The address and the handles.

# A wait also tests this many of the oldest other requests.
_MAX_EARLY_TEST_COUNT = 32


def _get_completion_offset(handle: int) -> int:
    return COMPLETIONS_OFFSET + 32 * (handle % COMPLETION_SLOT_COUNT)


class RequestCalls:
    def __init__(self, session: Session) -> None:
        self._session, self._channel = session, session.channel
        self._pending = session.pending_requests
        self._persistent = session.tables.objects["request"]
        self._status, self._is_open_mpi = Status(), session.abi is OPEN_MPI
        self._empty_status = session.encode_status(Status())

    def Cancel(self, requests: RequestArray) -> None:
        for _, request in self._list_active(requests):
            request.Cancel()

    def Request_free(self, requests: RequestArray) -> None:
        session, (address, [handle]) = self._session, requests
        if (pending := self._pending.pop(handle, None)) is not None:
            if isinstance(pending.request._operation, PendingCall):
                session.freed_requests.append(pending.request)
            else:
                pending.request.Free()
        elif self._is_in_slot(handle):
            self._take_status(handle)
        self._persistent.pop(handle, None)
        session.store_handle(address, session.tables.get_null("request", session.binding))

    def Wait(self, requests: RequestArray, status_address: int) -> None:
        self._finish(requests, (0,), None, status_address, sets_error=False)
        if self._pending:
            self._complete_early()

    def Waitall(self, count: int, requests: RequestArray, status_address: int) -> None:
        self._finish(requests, range(count), None, status_address, sets_error=True)

    def Test(self, requests: RequestArray, status_address: int) -> bool:
        return self._test_all(1, requests, status_address, sets_error=False)

    def Testall(self, count: int, requests: RequestArray, status_address: int) -> bool:
        return self._test_all(count, requests, status_address, self._is_open_mpi)

    def _test_all(
        self, count: int, requests: RequestArray, status_address: int, sets_error: bool
    ) -> bool:
        all_requests = [Request()] * count
        for index, request in self._list_active(requests):
            all_requests[index] = request
        statuses: list[Status] = []
        if is_complete := Request.Testall(all_requests, statuses):
            self._finish(requests, range(count), statuses, status_address, sets_error)
        return is_complete

    def Waitany(self, count: int, requests: RequestArray, status_address: int) -> int:
        return self._complete_any(requests, status_address, is_test=False)[0]

    def Testany(self, count: int, requests: RequestArray, status_address: int) -> tuple[int, bool]:
        return self._complete_any(requests, status_address, is_test=True)

    def Waitsome(
        self, count: int, requests: RequestArray, status_address: int, is_test: bool = False
    ) -> tuple[int, list[int]]:
        if not (active := self._list_active(requests)):
            return UNDEFINED, []
        indices = [index for index, request in active if not request]
        statuses = [Status() for _ in indices]
        if not indices:
            complete_some = Request.Testsome if is_test else Request.Waitsome
            positions = complete_some([request for _, request in active], statuses)
            indices = [active[position][0] for position in positions]
        self._finish(requests, indices, statuses, status_address, self._is_open_mpi)
        return len(indices), indices

    def Testsome(
        self, count: int, requests: RequestArray, status_address: int
    ) -> tuple[int, list[int]]:
        return self.Waitsome(count, requests, status_address, is_test=True)

    def _complete_any(
        self, requests: RequestArray, status_address: int, is_test: bool
    ) -> tuple[int, bool]:
        active, status = self._list_active(requests), Status()
        if not active:
            if status_address:
                self._session.store_status(status_address, status)
            return UNDEFINED, True
        index = next((index for index, request in active if not request), None)
        if index is None:
            open_requests = [request for _, request in active]
            if is_test:
                position = Request.Testany(open_requests, status)[0]
            else:
                position = Request.Waitany(open_requests, status)
            if position == UNDEFINED:
                return UNDEFINED, False
            index = active[position][0]
        self._finish(requests, [index], [status], status_address, sets_error=False)
        return index, True

    def _list_active(self, requests: RequestArray) -> list[tuple[int, Request]]:
        """Return each active request's index and object, which is null if it is complete."""
        active = []
        for index, handle in enumerate(requests[1]):
            if (pending := self._pending.get(handle)) is not None:
                active.append((index, pending.request))
            elif handle == COMPLETED_REQUEST or self._is_in_slot(handle):
                active.append((index, REQUEST_NULL))
            else:
                self._check_inactive(handle)
        return active

    def _check_inactive(self, handle: int) -> None:
        session = self._session
        null_handle = session.tables.get_null("request", session.binding)
        if handle != null_handle and handle not in self._persistent:
            raise ProgramError(f"The request {handle:#x} has been completed or is unknown.")

    def _finish(
        self,
        requests: RequestArray,
        indices: Sequence[int],
        statuses: list[Status] | None,
        status_address: int,
        sets_error: bool,
    ) -> None:
        """Store the results, the statuses and the handles of the requests at `indices`.

        They are complete, with `statuses`. Without those, wait for them. Unless
        `sets_error`, only an empty status gets its MPI_ERROR.
        """
        session, (address, handles) = self._session, requests
        null_handle = session.tables.get_null("request", session.binding)
        encoded_statuses, inactive = [], set()
        for position, index in enumerate(indices):
            handle = handles[index]
            if handle == COMPLETED_REQUEST:
                encoded_statuses.append(self._empty_status)
            elif handle in self._pending:
                status = self._status if statuses is None else statuses[position]
                if statuses is None:
                    self._pending[handle].request.Wait(status)
                encoded_statuses.append(self._store_results(handle, status))
            elif self._is_in_slot(handle):
                encoded_statuses.append(self._take_status(handle))
            else:
                self._check_inactive(handle)
                inactive.add(position)
                encoded_statuses.append(self._empty_status)
            if handle not in self._persistent:
                handles[index] = null_handle
        if status_address and sets_error:
            self._channel.store(status_address, b"".join(encoded_statuses))
        elif status_address:
            for position, encoded in enumerate(encoded_statuses):
                encode = encode_store if position in inactive else session.encode_status_stores
                status_offset = position * session.status_size
                self._channel.add_command(encode(status_address + status_offset, encoded))
        session.store_handle(address, *handles)

    def _store_results(self, handle: int, status: Status) -> bytes:
        """End a complete request, and return its encoded status."""
        _, blocks, finish = self._pending.pop(handle)
        if finish is not None:
            finish(status)
        self._channel.scratch += blocks
        return self._session.encode_status(status)

    def _complete_early(self) -> None:
        """Store the results of other complete requests, whose waits then need no round trip."""
        words, handles_by_offset = self._channel.words, {}
        for handle in islice(self._pending, _MAX_EARLY_TEST_COUNT):
            offset = _get_completion_offset(handle)
            if handle >= FIRST_CLIENT_REQUEST and not words[offset >> 3]:
                handles_by_offset[offset] = handle
        handles, statuses = list(handles_by_offset.values()), list[Status]()
        indices = Request.Testsome([self._pending[handle].request for handle in handles], statuses)
        for index, status in zip(indices or (), statuses, strict=True):
            offset, encoded = (
                _get_completion_offset(handles[index]),
                self._store_results(handles[index], status),
            )
            self._channel.memory[offset + 8 : offset + 8 + len(encoded)] = encoded
            words[offset >> 3] = handles[index]

    def _is_in_slot(self, handle: int) -> bool:
        return self._channel.words[_get_completion_offset(handle) >> 3] == handle != 0

    def _take_status(self, handle: int) -> bytes:
        offset = _get_completion_offset(handle)
        self._channel.words[offset >> 3] = 0
        return self._channel.memory[offset + 8 : offset + 8 + self._session.status_size]
