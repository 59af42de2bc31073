"""Keeps the address spaces of restored ranks beyond the end of their sandbox.

A *retainer* is a stopped process outside of the sandbox that shares the address space of one
restored process. It runs only the system calls that the fork server injects, and has the
capabilities to enter the next sandbox. There it clones a *seed*, which that sandbox's supervisor
traces, confines, and clones the restored process from. So only memory survives a load.
See journal/restore-in-place.md.
"""

import contextlib
import os
import resource
import signal
import socket
import sys
from dataclasses import dataclass

import msgspec

from tideover.errors import RetryError
from tideover.sandbox import confinement, namespaces
from tideover.support import procfs
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import Call, call_kernel
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess
from tideover.tracing.tracer import Tracer

RETAINER_NAME = "tideover-retain"
_CLONE_VM, _CLONE_PARENT, _PR_SET_NAME = 0x100, 0x8000, 15


class CreateSeed(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Descriptor: the supervisor's pidfd. The reply is whether the sandbox's next pid is the seed.

    `stack_limit` is the soft RLIMIT_STACK, for which the address space must have been laid out.
    """

    index: int
    stack_limit: int


class ReleaseRetainer(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The reply follows the retainer's exit."""

    index: int


_decoder: msgspec.msgpack.Decoder[CreateSeed | ReleaseRetainer] = msgspec.msgpack.Decoder(
    CreateSeed | ReleaseRetainer
)


class RetainerFactory:
    """Creates the retainers of one node.

    Attributes:
        user_namespace: The descriptor of the namespace that all of the node's sandboxes share, or
            None. An address space belongs to the user namespace of its exec.
    """

    def __init__(self, tracer: Tracer) -> None:
        self.tracer = tracer
        self.user_namespace: int | None = None
        if namespaces.needs_user_namespace():
            with contextlib.suppress(OSError):  # The keeper tries again, and reports the error.
                self.user_namespace = namespaces.create_user_namespace()
        self._templates: dict[int, StoppedProcess] = {}  # By the stack limit.

    def create_retainer(self, stack_limit: int) -> StoppedProcess:
        """Return a retainer with a new address space."""
        template = self._templates.get(stack_limit)
        if template is None or not self.tracer.is_stopped(template):
            template = self._templates[stack_limit] = self._create_template(stack_limit)
        return template.leader.clone_process(_CLONE_PARENT | signal.SIGCHLD)

    def _create_template(self, stack_limit: int) -> StoppedProcess:
        def prepare_process() -> None:
            if self.user_namespace is not None:
                call_kernel(Call.SETNS, self.user_namespace, 0)
            confinement.keep_capabilities()
            confinement.disable_address_randomization()
            signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then reaps each seed.
            hard_limit = resource.getrlimit(resource.RLIMIT_STACK)[1]
            resource.setrlimit(resource.RLIMIT_STACK, (stack_limit, hard_limit))

        executable = os.fsencode(os.path.realpath(sys.executable))
        template = self.tracer.create_stopped_process(executable, prepare_process)
        address = CallBatch().add_data(b"")
        template.write_memory(address, RETAINER_NAME.encode() + b"\0")
        template.leader.run_system_call(Call.PRCTL, _PR_SET_NAME, address)
        return template


@dataclass
class _Retainer:
    process: StoppedProcess
    stack_limit: int


class RetainerPool:
    """The retainers of one instance, by the index of their rank."""

    def __init__(self, factory: RetainerFactory) -> None:
        self._factory, self._tracer = factory, factory.tracer
        self._retainers: dict[int, _Retainer] = {}

    def serve_request(self, channel: socket.socket) -> None:
        """Answer one request of a supervisor. Raise `EOFError` if it has ended."""
        request, descriptors = receive_message(channel, _decoder)
        try:
            if isinstance(request, ReleaseRetainer):
                self._release(request.index)
                send_message(channel, True)
            else:
                send_message(channel, self._create_seed(request, descriptors[0]))
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    def close(self) -> None:
        """Kill all retainers, without waiting for the release of their memory."""
        while self._retainers:
            process = self._retainers.popitem()[1].process
            if self._tracer.is_stopped(process):
                os.kill(process.pid, signal.SIGKILL)

    def _release(self, index: int) -> None:
        retainer = self._retainers.pop(index, None)
        if retainer is not None and self._tracer.is_stopped(retainer.process):
            self._tracer.kill_process(retainer.process)

    def _create_seed(self, request: CreateSeed, supervisor_descriptor: int) -> bool:
        retainer = self._retainers.get(request.index)
        try:
            if (
                retainer is None
                or retainer.stack_limit != request.stack_limit
                or not self._tracer.is_stopped(retainer.process)
            ):
                self._release(request.index)
                process = self._factory.create_retainer(request.stack_limit)
                retainer = self._retainers[request.index] = _Retainer(process, request.stack_limit)
            _enter_namespaces(retainer.process, supervisor_descriptor)
            self._tracer.detach_process(
                retainer.process.leader.clone_process(_CLONE_VM | signal.SIGCHLD)
            )
        except (OSError, RetryError):  # The former rank may have damaged the address space.
            self._release(request.index)
            return False
        return True


def _enter_namespaces(retainer: StoppedProcess, supervisor_descriptor: int) -> None:
    """The kernel refuses a time namespace while any other process shares the address space."""
    pid = int(procfs.read_descriptor_info(os.getpid(), supervisor_descriptor)["Pid"])
    descriptor = retainer.leader.run_system_call(Call.PIDFD_OPEN, pid, 0)
    call_kernel(Call.PIDFD_SEND_SIGNAL, supervisor_descriptor, 0, None, 0)  # `pid` is not reused.
    flags = namespaces.CLONE_NEWPID | namespaces.CLONE_NEWTIME
    retainer.leader.run_system_call(Call.SETNS, descriptor, flags)
    retainer.leader.run_system_call(Call.CLOSE, descriptor)
