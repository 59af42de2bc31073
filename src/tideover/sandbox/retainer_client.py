"""The supervisor's side of `retainers`: traces and confines the processes that they create."""

import contextlib
import os
import socket
from collections.abc import Callable, Sequence

import msgspec

from tideover.image.context import RetainedMapping, RetainedRoot, RootRequest
from tideover.sandbox import confinement, namespaces, seccomp
from tideover.sandbox.retainers import CreateRoots, KeepDigests, ReleaseRetainer, Request
from tideover.sandbox.survey import add_namespace_calls
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import Call, open_process_descriptor
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import run_batches
from tideover.tracing.tracer import Tracer

_decoder = msgspec.msgpack.Decoder(list[list[RetainedMapping]])


class RetainerClient:
    """Implements `RetainedMemory` with the `RetainerPool` that serves `channel`."""

    def __init__(
        self,
        channel: socket.socket,
        tracer: Tracer,
        root_directory: str,
        create_filter: Callable[[bool], bytes],
    ) -> None:
        """`root_directory` is that of the sandbox. `create_filter` gets `is_restored`."""
        self._channel, self._tracer = channel, tracer
        self._root_directory, self._create_filter = os.fsencode(root_directory), create_filter
        self._confining_batch = CallBatch()

    def create_roots(self, requests: list[RootRequest]) -> list[RetainedRoot]:
        descriptor = open_process_descriptor(os.getpid())
        try:
            self._send_request(CreateRoots(requests), [descriptor])
        finally:
            os.close(descriptor)
        batch = self.prepare_confinement()
        if not (mappings := self._receive_reply()):
            if any(os.path.exists(f"/proc/{request.pid}") for request in requests):
                raise ProcessLookupError("a restored process was killed during its creation")
            return []
        processes = [self._tracer.attach_process(request.pid) for request in requests]
        run_batches((process.leader, batch.copy()) for process in processes)
        return list(map(RetainedRoot, processes, mappings))

    def release_memory(self, index: int) -> None:
        self._send_request(ReleaseRetainer(index))
        self._receive_reply()

    def send_file_digests(self, digests: dict[tuple[int, ...], bytes]) -> None:
        self._send_request(KeepDigests(digests))

    def _send_request(self, request: Request, descriptors: Sequence[int] = ()) -> None:
        with contextlib.suppress(ConnectionError):
            send_message(self._channel, request, descriptors)

    def _receive_reply(self) -> list[list[RetainedMapping]]:
        try:
            return receive_message(self._channel, _decoder)[0]
        except EOFError:  # The retainers have ended with the fork server.
            return []

    def prepare_confinement(self) -> CallBatch:
        """Return the calls with which a root completes its entry into the sandbox."""
        if (batch := self._confining_batch).table:
            return batch
        add_namespace_calls(batch, os.getpid(), namespaces.OTHER_NAMESPACES)
        batch.add_call(Call.CHROOT, self._root_directory)
        batch.add_call(Call.CHDIR, b"/")
        batch.add_call(Call.SETSID)
        for call in confinement.list_confining_calls(is_restoring=True):
            batch.add_call(*call)
        program = self._create_filter(True)
        header = seccomp.encode_header(program, batch.add_data(program))
        batch.add_call(*seccomp.INSTALL_CALL, header)
        return batch
