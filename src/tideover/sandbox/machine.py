"""Tests whether this machine can run a sandbox, by doing what a sandbox does."""

import contextlib
import os
import platform
import re
import signal
from collections.abc import Callable, Iterator

import msgspec

from tideover.errors import TideoverError
from tideover.image.arch import list_unsupported_features
from tideover.image.records import Clocks
from tideover.sandbox import mounts, namespaces
from tideover.sandbox.remedies import Requirement, describe_remedy, read_host
from tideover.sandbox.sandbox import Sandbox
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.architecture import SUPPORTED_MACHINES
from tideover.support.libc import PAGE_SIZE, Call, call_kernel, copy_descriptor
from tideover.tracing import arch
from tideover.tracing.queries import query_processes

MIN_KERNEL_VERSION = (5, 14)
_KCMP_VM, _PROBE_ARGUMENT = 1, 1 << 40


class Problem(msgspec.Struct, frozen=True):
    """An unmet requirement. Those that depend on it are not tested."""

    requirement: Requirement
    description: str
    remedy: str

    def describe(self) -> str:
        return f"tideover needs {self.requirement.value}, but {self.description}.\n{self.remedy}"


def check_machine() -> list[Problem]:
    """Return what keeps this user from running a sandbox here. It changes nothing."""
    failures = _check_system() or _probe_kernel()
    host = read_host()
    return [
        Problem(requirement, description, describe_remedy(requirement, host))
        for requirement, description in failures.items()
    ]


def _check_system() -> dict[Requirement, str]:
    failures = {}
    version = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
    if platform.system() != "Linux" or version < MIN_KERNEL_VERSION:
        failures[Requirement.KERNEL] = f"this is {platform.system()} {platform.release()}"
    if platform.machine() not in SUPPORTED_MACHINES:
        failures[Requirement.ARCHITECTURE] = f"this CPU is {platform.machine()}"
    elif features := list_unsupported_features():
        failures[Requirement.REGISTERS] = f"this CPU has {' and '.join(features)}"
    if (page_size := os.sysconf("SC_PAGE_SIZE")) != PAGE_SIZE:
        failures[Requirement.PAGES] = f"this kernel's pages have {page_size >> 10} KiB"
    elif not failures and (end := _find_stack_end()) < RUNTIME_ADDRESSES.stop:
        failures[Requirement.PAGES] = f"this kernel's addresses have {(end - 1).bit_length()} bits"
    return failures


def _find_stack_end() -> int:
    return next(item.end for item in procfs.read_mappings("self") if item.name == b"[stack]")


def _probe_kernel() -> dict[Requirement, str]:
    """Run the probes in child processes, each of which writes a line for each failure."""
    reader, writer = os.pipe()

    @contextlib.contextmanager
    def report_failure(requirement: Requirement) -> Iterator[None]:
        try:
            yield
        except (OSError, TideoverError) as error:
            os.write(
                writer, msgspec.json.encode((requirement, f"its test failed: {error}")) + b"\n"
            )

    def probe_as_init() -> None:
        with report_failure(Requirement.NAMESPACES):
            namespaces.enter_other_namespaces("tideover")
            mounts.make_mounts_private()
            mounts.mount_proc("/proc")
            namespaces.continue_clocks(Clocks(0, 0))
            with report_failure(Requirement.TRACING):
                _probe_tracing()
            with report_failure(Requirement.FUSE):
                mounts.mount_fuse("/proc", os.open(mounts.FUSE_DEVICE, os.O_RDWR))

    def probe_namespaces() -> None:
        with report_failure(Requirement.FUSE):
            os.close(os.open(mounts.FUSE_DEVICE, os.O_RDWR))
        with report_failure(Requirement.NAMESPACES):
            if namespaces.needs_user_namespace():
                namespaces.enter_user_namespace()
            namespaces.prepare_child_namespaces()
            _run_in_child(probe_as_init)

    with open(reader, "rb") as lines:
        with open(writer, "wb"), report_failure(Requirement.NAMESPACES):
            _run_in_child(probe_namespaces)
        return dict(msgspec.json.decode(line, type=tuple[Requirement, str]) for line in lines)


def _probe_tracing() -> None:
    """Restore the first instants of a process, with each kernel interface that an image uses."""
    sandbox = Sandbox()
    procfs.write_file("/proc/sys/kernel/ns_last_pid", "1")
    process = sandbox.tracer.create_stopped_process(b"/bin/sh", sandbox.confine_process)
    sandbox.tracer.save_state((), query_processes([process]), ())
    os.close(copy_descriptor(process.pid, process.leader.run_system_call(Call.EVENTFD2, 0, 0)))
    process.leader.run_system_call(Call.GETPID, _PROBE_ARGUMENT)
    if arch.read_registers(process.pid).arguments[0] != _PROBE_ARGUMENT:
        raise OSError("ptrace does not report the first argument of a call that has returned")
    call_kernel(Call.KCMP, process.pid, process.pid, _KCMP_VM)
    procfs.read_file("/proc/1/task/1/children")


def _run_in_child(function: Callable[[], None]) -> None:
    """Raise `OSError` if the child is killed, as by a seccomp filter."""
    if (pid := os.fork()) == 0:
        try:
            signal.set_wakeup_fd(-1)
            function()
            os._exit(0)
        finally:
            os._exit(1)
    if exit_code := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]):
        raise OSError(f"the test's process ended with code {exit_code}")
