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
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from tideover.errors import RetryError
from tideover.image.context import RetainedMapping
from tideover.image.hierarchy import find_executable
from tideover.sandbox import confinement, namespaces, seccomp, survey
from tideover.support import procfs
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import Call, call_kernel
from tideover.tracing.batch import END_CALL, CallBatch
from tideover.tracing.stopped import StoppedProcess
from tideover.tracing.tracer import Tracer

RETAINER_NAME = "tideover-retain"
_CLONE_VM, _CLONE_PARENT, _PR_SET_NAME = 0x100, 0x8000, 15


class CreateSeed(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Descriptor: the supervisor's pidfd. The seed gets the sandbox's next pid.

    `stack_limit` is the soft RLIMIT_STACK, for which the address space must have been laid out.
    The reply has the `mappings` of the `Seed`, or is None if there is none.
    """

    index: int
    stack_limit: int


class ReleaseRetainer(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The reply, None, follows the retainer's exit."""

    index: int


class KeepDigests(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Has no reply."""

    file_digests: dict[tuple[int, ...], bytes]


_Request = CreateSeed | ReleaseRetainer | KeepDigests
_decoder: msgspec.msgpack.Decoder[_Request] = msgspec.msgpack.Decoder(_Request)


class RetainerFactory:
    """Creates the retainers of one node.

    Attributes:
        user_namespace: The descriptor of the namespace that all of the node's sandboxes share, or
            None. An address space belongs to the user namespace of its exec.
        file_digests: Those that the node's sandboxes have computed of the host's files.
    """

    def __init__(self, tracer: Tracer) -> None:
        self.tracer = tracer
        self.file_digests: dict[tuple[int, ...], bytes] = {}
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
            rules: dict[int, seccomp.Rule] = {
                END_CALL: seccomp.Rule(seccomp.TRACE)
            }  # Only for batches.
            allow = seccomp.ALLOW
            seccomp.install_filter(seccomp.compile_filter(rules, seccomp.Rule(allow), allow))

        executable = find_executable()
        template = self.tracer.create_stopped_process(executable, prepare_process)
        batch = CallBatch()
        batch.add_call(Call.PRCTL, _PR_SET_NAME, RETAINER_NAME.encode())
        template.leader.run_batch(batch)
        return template


@dataclass
class _Retainer:
    """`mappings` are from the survey, and valid until the next seed."""

    process: StoppedProcess
    stack_limit: int
    mappings: list[RetainedMapping] = field(default_factory=list)


class RetainerPool:
    """The retainers of one instance, by the index of their rank."""

    def __init__(self, factory: RetainerFactory) -> None:
        self._factory, self._tracer = factory, factory.tracer
        self._retainers: dict[int, _Retainer] = {}
        self._slices: Iterator[bool] = iter(())

    def start_survey(self) -> None:
        """Call when a sandbox has ended. The next one keeps only what this finds."""
        for index, retainer in list(self._retainers.items()):
            mappings = None
            with contextlib.suppress(OSError, RetryError):
                if self._tracer.is_stopped(retainer.process):
                    mappings = survey.prepare_survey(retainer.process)
            retainer.mappings = mappings or []
            if mappings is None:
                self._release(index)
        retainers = self._retainers.values()
        self._slices = survey.hash_slices([(item.process, item.mappings) for item in retainers])

    def continue_survey(self) -> bool:
        """Hash a slice of the memory, unless all is hashed or a supervisor has made a request."""
        try:
            return next(self._slices, False)
        except (OSError, RetryError):
            self.close()
            return False

    def serve_request(self, channel: socket.socket) -> None:
        """Answer one request of a supervisor. Raise `EOFError` if it has ended."""
        request, descriptors = receive_message(channel, _decoder)
        self._slices = iter(())
        try:
            if isinstance(request, KeepDigests):
                self._factory.file_digests |= request.file_digests
            elif isinstance(request, ReleaseRetainer):
                self._release(request.index)
                send_message(channel, None)
            else:
                send_message(channel, self._create_seed(request, descriptors[0]))
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    def close(self) -> None:
        """Kill all retainers, without waiting for the release of their memory."""
        self._slices = iter(())
        while self._retainers:
            process = self._retainers.popitem()[1].process
            if self._tracer.is_stopped(process):
                os.kill(process.pid, signal.SIGKILL)

    def _release(self, index: int) -> None:
        retainer = self._retainers.pop(index, None)
        if retainer is not None and self._tracer.is_stopped(retainer.process):
            self._tracer.kill_process(retainer.process)

    def _create_seed(
        self, request: CreateSeed, supervisor_descriptor: int
    ) -> list[RetainedMapping] | None:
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
            return None
        mappings, retainer.mappings = retainer.mappings, []
        return mappings


def _enter_namespaces(retainer: StoppedProcess, supervisor_descriptor: int) -> None:
    pid = int(procfs.read_descriptor_info(os.getpid(), supervisor_descriptor)["Pid"])
    batch = CallBatch()
    survey.add_namespace_calls(batch, pid, namespaces.CLONE_NEWPID | namespaces.CLONE_NEWTIME)
    retainer.leader.run_batch(batch)
    call_kernel(Call.PIDFD_SEND_SIGNAL, supervisor_descriptor, 0, None, 0)  # `pid` was not reused.
