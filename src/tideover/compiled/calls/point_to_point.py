"""The handlers of sends, receives and probes."""

from functools import partial

from tideover.compiled.calls.memory import Buffer, compute_size
from tideover.compiled.calls.requests import RequestArray
from tideover.compiled.calls.session import PendingRequest, Session
from tideover.compiled.calls.tables import PersistentRequest
from tideover.rank.mpi.api import PROC_NULL, Comm, Datatype, Request, Status


class PointToPointCalls:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._memory = session.memory
        self.Recv_init = partial(PersistentRequest, "Recv")
        self.Ssend_init = partial(PersistentRequest, "Ssend")
        self.Send_init = self.Rsend_init = self.Bsend_init = partial(PersistentRequest, "Send")

    def Send(
        self, buffer: Buffer, count: int, datatype: Datatype, peer: int, tag: int, comm: Comm
    ) -> None:
        """`Comm.Send` waits for no matching receive, so it serves the nonblocking forms too."""
        if peer != PROC_NULL:
            comm.Send(self._memory.read(buffer, count, datatype).data, peer, tag)
            self._session.message_balance += 1

    Rsend = Bsend = Isend = Irsend = Ibsend = Send

    def Ssend(
        self, buffer: Buffer, count: int, datatype: Datatype, peer: int, tag: int, comm: Comm
    ) -> None:
        if peer != PROC_NULL:
            comm.Ssend(self._memory.read(buffer, count, datatype).data, peer, tag)
            self._session.message_balance += 1

    def Issend(
        self,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        peer: int,
        tag: int,
        comm: Comm,
        handle: int,
    ) -> None:
        data = self._memory.read(buffer, count * (peer != PROC_NULL), datatype).data.copy()
        self._session.add_request(handle, PendingRequest(comm.Issend(data, peer, tag)))
        self._session.message_balance += peer != PROC_NULL

    def Recv(
        self,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        peer: int,
        tag: int,
        comm: Comm,
        status_address: int,
    ) -> None:
        block, status = self._session.channel.allocate(compute_size(count, datatype)), Status()
        comm.Recv(block.data, peer, tag, status)
        self._store_message(buffer, count, datatype, block.address, status)
        if status_address:
            self._session.store_status(status_address, status)

    def Irecv(
        self,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        peer: int,
        tag: int,
        comm: Comm,
        handle: int,
    ) -> None:
        block = self._session.channel.reserve(compute_size(count, datatype))
        finish = partial(self._store_message, buffer, count, datatype, block.address)
        request = comm.Irecv(block.data, peer, tag)
        self._session.add_request(handle, PendingRequest(request, [block], finish))

    def _store_message(
        self, buffer: Buffer, count: int, datatype: Datatype, address: int, status: Status
    ) -> None:
        if status.source >= 0:
            self._memory.transfer(buffer, count, datatype, address, 0, status.count)
            self._session.message_balance -= 1

    def Sendrecv(
        self,
        send_buffer: Buffer,
        send_count: int,
        send_type: Datatype,
        destination: int,
        send_tag: int,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        source: int,
        tag: int,
        comm: Comm,
        status_address: int,
    ) -> None:
        # A message that arrives during the send then needs no intermediate buffer.
        block, status = self._session.channel.allocate(compute_size(count, datatype)), Status()
        request = comm.Irecv(block.data, source, tag)
        self.Send(send_buffer, send_count, send_type, destination, send_tag, comm)
        request.Wait(status)
        self._store_message(buffer, count, datatype, block.address, status)
        if status_address:
            self._session.store_status(status_address, status)

    def Sendrecv_replace(
        self,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        destination: int,
        send_tag: int,
        source: int,
        tag: int,
        comm: Comm,
        status_address: int,
    ) -> None:
        items = buffer, count, datatype
        self.Sendrecv(*items, destination, send_tag, *items, source, tag, comm, status_address)

    def Probe(self, peer: int, tag: int, comm: Comm, status_address: int) -> None:
        comm.Probe(peer, tag, status := Status())
        if status_address:
            self._session.store_status(status_address, status)

    def Iprobe(self, peer: int, tag: int, comm: Comm, status_address: int) -> bool:
        if (is_found := comm.Iprobe(peer, tag, status := Status())) and status_address:
            self._session.store_status(status_address, status)
        return is_found

    def Get_count(self, status_address: int, datatype: Datatype) -> int:
        return self._session.read_status(status_address).Get_count(datatype)

    def Get_elements(self, status_address: int, datatype: Datatype) -> int:
        return self._session.read_status(status_address).Get_elements(datatype)

    def Test_cancelled(self, status_address: int) -> bool:
        return self._session.read_status(status_address).cancelled

    def Start(self, requests: RequestArray) -> None:
        for handle in requests[1]:
            mode, *arguments = self._session.tables.get_object("request", handle)
            if mode == "Send":
                self.Send(*arguments)
                self._session.add_request(handle, PendingRequest(Request()))
            else:
                getattr(self, "Irecv" if mode == "Recv" else "Issend")(*arguments, handle)

    def Startall(self, count: int, requests: RequestArray) -> None:
        self.Start(requests)
