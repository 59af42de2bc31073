"""The supervisor's side of `retainers`: turns a seed into a confined process of the sandbox."""

import contextlib
import os
import resource
import signal
import socket

import msgspec

from tideover.sandbox import confinement, namespaces, seccomp
from tideover.sandbox.retainers import CreateSeed, ReleaseRetainer
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import Call, open_process_descriptor
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess
from tideover.tracing.tracer import Tracer

_MAX_DESCRIPTOR = 0xFFFF_FFFF
_decoder = msgspec.msgpack.Decoder(bool)


class Seeds:
    """Implements `RetainedMemory` with the `RetainerPool` that serves `channel`."""

    def __init__(
        self, channel: socket.socket, tracer: Tracer, root_directory: str, program: bytes
    ) -> None:
        """`root_directory` is that of the sandbox, and `program` its filter for a restore."""
        self._channel, self._tracer = channel, tracer
        self._root_directory, self._program = os.fsencode(root_directory), program

    def create_seed(
        self, index: int, pid: int, stack_limits: tuple[int, int], inherited_descriptor: int
    ) -> StoppedProcess | None:
        descriptor = open_process_descriptor(os.getpid())
        try:
            is_created = self._call_pool(CreateSeed(index, stack_limits[0]), [descriptor])
        finally:
            os.close(descriptor)
        if not is_created:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)  # The retainer may have failed after its clone.
            return None
        seed = self._tracer.attach_process(pid)
        resource.prlimit(pid, resource.RLIMIT_STACK, stack_limits)
        self._confine_seed(seed, inherited_descriptor)
        return seed

    def release_memory(self, index: int) -> None:
        self._call_pool(ReleaseRetainer(index), [])

    def _call_pool(self, request: CreateSeed | ReleaseRetainer, descriptors: list[int]) -> bool:
        try:
            send_message(self._channel, request, descriptors)
            return receive_message(self._channel, _decoder)[0]
        except (EOFError, ConnectionError):  # The retainers have ended with the fork server.
            return False

    def _confine_seed(self, seed: StoppedProcess, inherited_descriptor: int) -> None:
        """A batch needs the filter, which forbids the calls that precede it here."""
        leader, data = seed.leader, CallBatch()
        first_address = data.add_data(self._root_directory)
        header = seccomp.encode_header(self._program, data.add_data(self._program))
        header_address = data.add_data(header)
        seed.write_memory(first_address, data.data)
        supervisor = leader.run_system_call(Call.PIDFD_OPEN, os.getpid(), 0)
        leader.run_system_call(Call.SETNS, supervisor, namespaces.OTHER_NAMESPACES)
        leader.run_system_call(Call.CHROOT, first_address)
        copy = leader.run_system_call(Call.PIDFD_GETFD, supervisor, inherited_descriptor, 0)
        leader.run_system_call(*seccomp.INSTALL_CALL, header_address)
        batch = CallBatch()
        batch.add_call(Call.CHDIR, b"/")
        batch.add_call(Call.DUP2, copy, inherited_descriptor)
        batch.add_call(Call.CLOSE_RANGE, 0, inherited_descriptor - 1, 0)
        batch.add_call(Call.CLOSE_RANGE, inherited_descriptor + 1, _MAX_DESCRIPTOR, 0)
        for call in confinement.list_confining_calls(is_restoring=True):
            batch.add_call(*call)
        leader.run_batch(batch)
