"""The supervisor's side of `retainers`: turns a seed into a confined process of the sandbox."""

import contextlib
import functools
import os
import resource
import signal
import socket
from collections.abc import Callable

import msgspec

from tideover.image.context import RetainedMapping, Seed
from tideover.sandbox import confinement, namespaces, seccomp
from tideover.sandbox.retainers import CreateSeed, KeepDigests, ReleaseRetainer
from tideover.sandbox.survey import add_namespace_calls
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import Call, open_process_descriptor
from tideover.tracing.batch import CallBatch
from tideover.tracing.tracer import Tracer

_decoder: msgspec.msgpack.Decoder[list[RetainedMapping] | None] = msgspec.msgpack.Decoder(
    list[RetainedMapping] | None
)


class Seeds:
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

    def create_seed(self, index: int, pid: int, stack_limits: tuple[int, int]) -> Seed | None:
        descriptor = open_process_descriptor(os.getpid())
        try:
            mappings = self._call_pool(CreateSeed(index, stack_limits[0]), [descriptor])
        finally:
            os.close(descriptor)
        if mappings is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)  # The retainer may have failed after its clone.
            return None
        process = self._tracer.attach_process(pid)
        resource.prlimit(pid, resource.RLIMIT_STACK, stack_limits)
        process.leader.run_batch(self._confining_batch.copy())
        return Seed(process, mappings)

    def release_memory(self, index: int) -> None:
        self._call_pool(ReleaseRetainer(index), [])

    def send_file_digests(self, digests: dict[tuple[int, ...], bytes]) -> None:
        with contextlib.suppress(ConnectionError):
            send_message(self._channel, KeepDigests(digests))

    def _call_pool(
        self, request: CreateSeed | ReleaseRetainer, descriptors: list[int]
    ) -> list[RetainedMapping] | None:
        try:
            send_message(self._channel, request, descriptors)
            return receive_message(self._channel, _decoder)[0]
        except (EOFError, ConnectionError):  # The retainers have ended with the fork server.
            return None

    @functools.cached_property
    def _confining_batch(self) -> CallBatch:
        batch = CallBatch()
        add_namespace_calls(batch, os.getpid(), namespaces.OTHER_NAMESPACES)
        batch.add_call(Call.CHROOT, self._root_directory)
        batch.add_call(Call.CHDIR, b"/")
        for call in confinement.list_confining_calls(is_restoring=True):
            batch.add_call(*call)
        program = self._create_filter(True)
        header = seccomp.encode_header(program, batch.add_data(program))
        batch.add_call(*seccomp.INSTALL_CALL, header)
        return batch
