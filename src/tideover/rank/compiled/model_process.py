"""The model's process of one rank, from its launch to its end."""

import abc
import contextlib
import fcntl
import os
import selectors
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from tideover.errors import ProgramError
from tideover.rank.compiled.child_processes import ChildProcesses
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.pmi import PmiConnection
from tideover.rank.compiled.process_files import ENDED_PROCESS_ERRORS, iterate_writable_descriptors
from tideover.rank.compiled.shared_segments import SharedSegments
from tideover.rank.messages import RankSpecification
from tideover.rank.stop_signals import ignore_stop_signals, is_signal_delivered
from tideover.removal_guard import RemovalGuard
from tideover.support.exits import describe_exit
from tideover.system_calls import open_process_descriptor

# A signal to all processes of a node reaches each of them within this time.
_SIGNAL_SPREAD_SECONDS = 1.0


class Boundary(NamedTuple):
    """The model has completed `step` steps, and waits."""

    step: int
    is_final: bool


class Launch(NamedTuple):
    """What both modes need to start a model's process. What a trial prints is discarded."""

    specification: RankSpecification
    link: DriverLink
    command: Sequence[str]
    directory: Path
    environment: dict[str, str]
    removal_guard: RemovalGuard
    is_trial: bool = False


class ModelFailure(Exception):
    """The model's process is unusable, possibly because another rank is gone."""


class ModelProcess(abc.ABC):
    """What the two modes share. A subclass sets `boundary` when the model waits at one.

    Attributes:
        mpi_pid: The process that called `MPI_Init`; a descendant if the executable is a script.
        directory: Its working directory.
        has_reached_boundary: It has done so at least once.
    """

    def __init__(self, launch: Launch) -> None:
        specification, link = launch.specification, launch.link
        self.world_id = link.world_id
        self.directory = launch.directory
        self.boundary: Boundary | None = None
        self.mpi_pid: int | None = None
        self.has_reached_boundary = False
        self._specification = specification
        self._link = link
        self._is_trial = launch.is_trial
        self._handled_signal: signal.Signals | None = None
        self._is_awaiting_signal = False
        self._children = ChildProcesses()
        # The last two results of `count_reaped_faults`, and the time of the second.
        self._fault_counts, self._count_time = (0, 0), 0.0
        self._cleanup = contextlib.ExitStack()
        self._pmi = PmiConnection(
            specification,
            link,
            self._adopt_mpi_process,
            lambda: self._segments.record(self.mpi_pid),
        )
        self._cleanup.callback(self._pmi.close)
        group = specification.rank // specification.group_size
        self._segments: SharedSegments = SharedSegments(
            self._pmi.kvs_name, group, launch.removal_guard
        )
        self._lifelines = [self._create_pipe(), self._create_pipe()]

    @property
    def pid(self) -> int:
        """The MPI process, or else the process that was launched."""
        return self.mpi_pid or self._process.pid

    @property
    def has_ended(self) -> bool:
        """Whether the process has exited or called `MPI_Abort`."""
        return self._process.returncode is not None or self._pmi.abort_code is not None

    @property
    def has_succeeded(self) -> bool:
        """Whether the process has exited with 0."""
        is_aborted = self._pmi.abort_code is not None or self._handled_signal is not None
        return self._process.returncode == 0 and not is_aborted

    @property
    def has_skipped_finalize(self) -> bool:
        """Whether the process has called `MPI_Init` and not `MPI_Finalize`."""
        return self.mpi_pid is not None and not self._pmi.has_finalized

    def describe_end(self) -> str:
        """Describe how the process ended."""
        if self._handled_signal:
            return f"was ended, since it or its child handles {self._handled_signal.name}"
        if self._pmi.abort_code is not None:
            return f"called MPI_Abort with code {self._pmi.abort_code}"
        return describe_exit(self._process.returncode)

    @abc.abstractmethod
    def write_restart(self, directory: Path) -> None:
        """Return when the restart files of the boundary are complete."""

    @abc.abstractmethod
    def has_flushed(self, path: Path) -> bool:
        """Return whether the open file `path` is known to have no data in a buffer."""

    @abc.abstractmethod
    def release(self) -> None:
        """Let the model go on from its boundary."""

    def check_still_waiting(self) -> None:
        """Raise `ModelFailure` unless the files are certainly those of the boundary."""
        if self._handled_signal:
            raise ModelFailure(self.describe_end())

    def handle_stop_signal(self, signal_number: int) -> None:
        """End the model unless all its processes ignore the signal, since work may be missing.

        A child that has just ended may have had a handler.
        """
        if self._is_awaiting_signal:
            self._handled_signal = signal.Signals(signal_number)
            return
        pids = () if self.has_ended else self._children.list_pids()
        has_reaped = bool(pids) and self._children.count_reaped_faults() != self._fault_counts[0]
        if has_reaped or any(is_signal_delivered(pid, signal_number) for pid in pids):
            self._handled_signal = signal.Signals(signal_number)
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)

    def wait_for_mpi_init(self) -> bool:
        """Return whether the model waits in `MPI_Init`, and has not gone on without that call."""
        self._link.wait_until(lambda: bool(self.mpi_pid or self.boundary or self.has_ended))
        return self.mpi_pid is not None

    def wait_for_boundary(self) -> Boundary | None:
        """Return the next boundary, or None if the process ends first."""
        self._link.wait_until(lambda: self.boundary is not None or self.has_ended)
        if self.boundary is None:
            return None
        if time.monotonic() > self._count_time + _SIGNAL_SPREAD_SECONDS:
            self._fault_counts = self._fault_counts[1], self._children.count_reaped_faults()
            self._count_time = time.monotonic()
        if not self.has_reached_boundary:
            self.has_reached_boundary = True
            self._segments.unlink(self.mpi_pid)
            if self.mpi_pid is None:
                self._children.record_startup()
        if self.mpi_pid is None and self._specification.rank_count > 1:
            raise create_no_pmi_error()
        return self.boundary

    def list_writable_files(self, directories: Sequence[Path]) -> list[Path]:
        """Return the files below `directories` that the process has open for writing."""
        roots = {item.resolve(): item for item in directories}
        try:
            targets = {path for _, path in iterate_writable_descriptors(self.pid)}
        except ENDED_PROCESS_ERRORS as error:
            raise ModelFailure("ended during a checkpoint") from error
        return sorted(
            roots[root] / target.relative_to(root)
            for target in targets
            for root in filter(target.is_relative_to, roots)
        )

    def wait_for_child_writes(self) -> None:
        """Return when no process that the model has started is at work on its files."""
        is_signalled = self._children.wait_for_writes(self._process.pid, self.directory)
        has_reaped = self._children.count_reaped_faults() != self._fault_counts[0]
        if is_signalled or (has_reaped and not (self._is_trial or self.has_ended)):
            self._wait_for_stop_signal()
            if self._handled_signal:
                raise ModelFailure(self.describe_end())

    def kill(self) -> None:
        """End the process, and free its resources."""
        self._segments.unlink(self.mpi_pid)
        self._process.kill()
        self._cleanup.close()
        self._process.wait()
        # No descendant may write to the directory that is about to be restored.
        if self.mpi_pid not in (None, self._process.pid):
            wait_for_state(self.mpi_pid or 0)
        self._children.kill_all()

    def _start(
        self,
        command: Sequence[str],
        environment: dict[str, str],
        descriptors: Sequence[int] = (),
        stdout: int | None = None,
    ) -> None:
        inherited = [self._pmi.model_end.fileno(), *(pipe[0] for pipe in self._lifelines)]
        sink = subprocess.DEVNULL if self._is_trial else None
        try:
            self._process = subprocess.Popen(
                command,
                cwd=self.directory,
                env={**environment, **self._pmi.get_environment(), "PWD": str(self.directory)},
                stdout=sink if stdout is None else stdout,
                stderr=sink,
                pass_fds=[*inherited, *descriptors],
                preexec_fn=ignore_stop_signals,
            )
        except OSError as error:
            raise ProgramError(f"cannot run {command[0]}: {error.strerror}") from error
        self._tie_to_driver(self._process.pid)
        process_descriptor = open_process_descriptor(self._process.pid)
        self._cleanup.callback(os.close, process_descriptor)
        selector = self._link.selector
        registration = self._cleanup.enter_context(contextlib.ExitStack())

        def handle_exit() -> None:
            # The descriptor stays readable, and would starve the link's other events.
            registration.close()
            has_reaped = self._children.count_reaped_faults() != self._fault_counts[0]
            self._is_awaiting_signal = has_reaped and not self._is_trial
            if self._process.wait() == 0 and self._is_awaiting_signal:
                self._wait_for_stop_signal()
            self._is_awaiting_signal = False

        selector.register(process_descriptor, selectors.EVENT_READ, handle_exit)
        registration.callback(selector.unregister, process_descriptor)

    def _wait_for_stop_signal(self) -> None:
        """A signal to the whole node may have ended a child, and not yet reached the driver."""
        self._is_awaiting_signal = True
        time.sleep(_SIGNAL_SPREAD_SECONDS)
        self._is_awaiting_signal = False

    def _adopt_mpi_process(self, pid: int) -> None:
        if self.mpi_pid is not None:
            raise ProgramError("the executable started a second MPI program; run one per job")
        self.mpi_pid = pid
        self._children.record_startup()
        self._tie_to_driver(pid)

    def _tie_to_driver(self, pid: int) -> None:
        """Have the kernel kill `pid` when the driver closes a pipe or dies.

        Unlike PR_SET_PDEATHSIG, this also reaches the child of a script.
        """
        signal_on_activity(self._lifelines.pop()[0], pid, signal.SIGKILL)

    def _create_pipe(self) -> tuple[int, int]:
        pipe = os.pipe()
        for descriptor in pipe:
            self._cleanup.callback(os.close, descriptor)
        return pipe


def signal_on_activity(read_descriptor: int, pid: int, signal_number: int) -> None:
    """Have the kernel signal `pid` inside each write to a pipe, and at its last writer's close."""
    with contextlib.suppress(ProcessLookupError):
        fcntl.fcntl(read_descriptor, fcntl.F_SETOWN, pid)
    fcntl.fcntl(read_descriptor, fcntl.F_SETSIG, signal_number)
    fcntl.fcntl(read_descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)


def wait_for_state(pid: int, states: bytes = b"") -> None:
    """Wait until a process that was just signalled has a letter of `states` in /proc, or has ended.

    A marker's model stops for this at every line, so it must not wait for the file monitor.
    """
    with contextlib.suppress(*ENDED_PROCESS_ERRORS):
        descriptor = os.open(f"/proc/{pid}/stat", os.O_RDONLY, dir_fd=-1)
        try:
            while os.pread(descriptor, 128, 0).rpartition(b") ")[2][:1] not in states + b"ZX":
                os.sched_yield()
        finally:
            os.close(descriptor)


def create_no_pmi_error() -> ProgramError:
    """Without PMI, each process of another MPI library would run as a job of one rank."""
    return ProgramError(
        "the model has not called MPI_Init through PMI version 1. --exec supports MPICH and "
        "libraries derived from it, and not Open MPI or a build that uses only PMIx"
    )
