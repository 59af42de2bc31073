"""Keeps the address spaces of restored ranks beyond the end of their sandbox.

A *retainer* is a stopped process outside of the sandbox that shares the address space of one
restored process. It runs only the system calls that the fork server injects, and has the
capabilities to enter the next sandbox. There it clones a temporary process, which clones the rank's
first process and ends, so that the supervisor becomes the parent. Only memory thus survives a load.
See journal/restore-in-place.md.
"""

import contextlib
import itertools
import os
import resource
import signal
import socket
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import msgspec

from tideover.errors import RetryError
from tideover.image.context import RetainedMapping, RootRequest
from tideover.image.hierarchy import find_executable
from tideover.sandbox import confinement, namespaces, seccomp, survey
from tideover.support import procfs
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import Call, call_kernel
from tideover.tracing.batch import END_CALL, CallBatch
from tideover.tracing.stopped import StoppedProcess, run_batches
from tideover.tracing.tracer import Tracer

RETAINER_NAME = "tideover-retain"
_CLONE_VM, _CLONE_PARENT, _PR_SET_NAME = 0x100, 0x8000, 15
_CLONE_ARGUMENTS = struct.Struct("Q24xQ24xQQ")  # flags, exit_signal, set_tid and set_tid_size


class CreateRoots(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Descriptor: the supervisor's pidfd. The reply has the `mappings` of each `RetainedRoot`.

    Each process then waits for `Tracer.attach_process`. After an empty reply none exists.
    """

    requests: list[RootRequest]


class ReleaseRetainer(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """The reply, which is empty, follows the retainer's exit."""

    index: int


class KeepDigests(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Has no reply."""

    file_digests: dict[tuple[int, ...], bytes]


Request = CreateRoots | ReleaseRetainer | KeepDigests
_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)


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
            signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then reaps its children.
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
    """`findings` are from the last survey, and valid until the next root is created."""

    process: StoppedProcess
    stack_limit: int
    findings: survey.Findings | None

    def is_usable(self, request: RootRequest) -> bool:
        return (
            self.findings is not None
            and self.stack_limit == request.stack_limit
            and self.findings.barrier_commands <= {*request.barrier_commands}
        )


class RetainerPool:
    """The retainers of one instance, by the index of their rank."""

    def __init__(self, factory: RetainerFactory) -> None:
        self._factory, self._tracer = factory, factory.tracer
        self._retainers: dict[int, _Retainer] = {}
        self._slices: Iterator[bool] = iter(())

    def start_survey(self) -> None:
        """Call when a sandbox has ended. The next one keeps only what this finds."""
        retainers = [
            item for item in self._retainers.values() if self._tracer.is_stopped(item.process)
        ]
        try:
            findings = survey.inspect_retainers([retainer.process for retainer in retainers])
        except (OSError, RetryError):  # The former rank may have damaged its address space.
            self.close()
            return
        for retainer in retainers:
            retainer.findings = findings.get(retainer.process)
        self._slices = survey.hash_slices(findings)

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
        if isinstance(request, KeepDigests):
            self._factory.file_digests |= request.file_digests
        elif isinstance(request, ReleaseRetainer):
            self._release([request.index])
            send_message(channel, [])
        else:
            try:
                mappings = self._create_roots(request.requests, descriptors[0])
            finally:
                os.close(descriptors[0])
            send_message(channel, mappings)

    def close(self) -> None:
        """Kill all retainers, without waiting for the release of their memory."""
        self._slices = iter(())
        while self._retainers:
            process = self._retainers.popitem()[1].process
            if self._tracer.is_stopped(process):
                os.kill(process.pid, signal.SIGKILL)

    def _release(self, indices: Iterable[int]) -> None:
        processes = [
            self._retainers.pop(index).process for index in self._retainers.keys() & indices
        ]
        self._tracer.kill_processes(list(filter(self._tracer.is_stopped, processes)))

    def _create_roots(
        self, requests: list[RootRequest], supervisor_descriptor: int
    ) -> list[list[RetainedMapping]]:
        usable_indices = {
            request.rank_index
            for request in requests
            if (retainer := self._retainers.get(request.rank_index))
            and retainer.is_usable(request)
            and self._tracer.is_stopped(retainer.process)
        }
        self._release(self._retainers.keys() - usable_indices)
        mappings, children = [], list[StoppedProcess]()
        try:
            for index, _, limit, _ in requests:
                if index not in usable_indices:
                    self._retainers[index] = _Retainer(
                        self._factory.create_retainer(limit), limit, None
                    )
                findings, self._retainers[index].findings = self._retainers[index].findings, None
                mappings.append(findings.mappings if findings else [])
            processes = [self._retainers[request.rank_index].process for request in requests]
            pids = [request.pid for request in requests]
            unused_pids = itertools.filterfalse({*pids}.__contains__, itertools.count(2))
            _enter_namespaces(processes, supervisor_descriptor)
            _clone_processes(processes, unused_pids, children)
            _clone_processes(children.copy(), pids, children)
            self._tracer.kill_processes(children[: len(pids)])
            for root in children[len(pids) :]:
                self._tracer.detach_process(root)
        except (OSError, RetryError):
            self._tracer.kill_processes(list(filter(self._tracer.is_stopped, children)))
            self._release(self._retainers)
            return []
        return mappings


def _enter_namespaces(retainers: list[StoppedProcess], supervisor_descriptor: int) -> None:
    pid = int(procfs.read_descriptor_info(os.getpid(), supervisor_descriptor)["Pid"])
    batch = CallBatch()
    survey.add_namespace_calls(batch, pid, namespaces.CLONE_NEWPID | namespaces.CLONE_NEWTIME)
    run_batches((retainer.leader, batch.copy()) for retainer in retainers)
    call_kernel(Call.PIDFD_SEND_SIGNAL, supervisor_descriptor, 0, None, 0)  # `pid` was not reused.


def _clone_processes(
    parents: list[StoppedProcess], pids: Iterable[int], children: list[StoppedProcess]
) -> None:
    """Append a child of each parent, which shares its memory and has the sandbox's next of `pids`.

    After an `OSError`, `children` has those that exist.
    """
    batches = []
    for parent, pid in zip(parents, pids, strict=False):
        batch = CallBatch()
        pid_address = batch.add_data(struct.pack("i", pid))
        arguments = _CLONE_ARGUMENTS.pack(_CLONE_VM, signal.SIGCHLD, pid_address, 1)
        batch.add_call(Call.CLONE3, arguments, len(arguments))
        batches.append((parent.leader, batch))
    try:
        run_batches(batches)
    finally:
        for thread, _ in batches:
            children += map(thread.wait_for_child, procfs.list_children(thread.tid))
