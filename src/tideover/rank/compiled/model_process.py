"""The model's process of one rank, from its launch to its end."""

import contextlib
import fcntl
import os
import selectors
import signal
import stat
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from tideover.errors import ProgramError
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.pmi import PmiConnection
from tideover.rank.messages import RankSpecification
from tideover.system_calls import open_process_descriptor

_SEGMENT_PREFIX = "/dev/shm/mpich_"
# From /proc/PID/fd. That of a zombie belongs to root.
_ENDED_PROCESS_ERRORS = (FileNotFoundError, ProcessLookupError, PermissionError)


class Boundary(NamedTuple):
    """The model has completed `step` steps, and waits."""

    step: int
    is_final: bool


class ModelFailure(Exception):
    """The model's process is unusable, possibly because another rank is gone."""


class ModelProcess:
    """What the two modes share. A subclass sets `boundary` when the model waits at one.

    Attributes:
        mpi_pid: The process that called `MPI_Init`; a descendant if the executable is a script.
        directory: Its working directory.
        has_reached_boundary: It has done so at least once.
    """

    def __init__(self, specification: RankSpecification, link: DriverLink) -> None:
        self.world_id = link.world_id
        self.boundary: Boundary | None = None
        self.mpi_pid: int | None = None
        self.has_reached_boundary = False
        self._specification = specification
        self._link = link
        self._segments: set[str] = set()
        self._cleanup = contextlib.ExitStack()
        self._pmi = PmiConnection(
            specification, link, self._adopt_mpi_process, self._record_segments
        )
        self._cleanup.callback(self._pmi.close)
        self._lifelines = [self._create_pipe(), self._create_pipe()]

    @property
    def has_ended(self) -> bool:
        """Whether the process has exited or called `MPI_Abort`."""
        return self._process.returncode is not None or self._pmi.abort_code is not None

    @property
    def has_succeeded(self) -> bool:
        """Whether the process has exited with 0."""
        return self._process.returncode == 0 and self._pmi.abort_code is None

    def describe_end(self) -> str:
        """Describe how the process ended."""
        code = self._process.returncode
        if self._pmi.abort_code is not None:
            return f"called MPI_Abort with code {self._pmi.abort_code}"
        if code >= 0:
            return f"exited with code {code}"
        return f"was killed by signal {-code} ({signal.strsignal(-code)})"

    def write_restart(self, directory: Path) -> None:
        """Return when the restart files of the boundary are complete."""
        raise NotImplementedError

    def release(self) -> None:
        """Let the model go on from its boundary."""
        raise NotImplementedError

    def check_still_waiting(self) -> None:
        """Raise `ModelFailure` unless the files are certainly those of the boundary."""

    def wait_for_boundary(self) -> Boundary | None:
        """Return the next boundary, or None if the process ends first."""
        self._link.wait_until(lambda: self.boundary is not None or self.has_ended)
        if self.boundary is None:
            return None
        if not self.has_reached_boundary:
            self.has_reached_boundary = True
            self._unlink_segments()
        if self.mpi_pid is None and self._specification.rank_count > 1:
            raise create_no_pmi_error()
        return self.boundary

    def list_writable_files(self, directories: Sequence[Path]) -> list[Path]:
        """Return the files below `directories` that the process has open for writing."""
        roots, paths = {item.resolve(): item for item in directories}, set()
        try:
            links = list(Path(f"/proc/{self.mpi_pid or self._process.pid}/fd").iterdir())
        except _ENDED_PROCESS_ERRORS as error:
            raise ModelFailure("ended during a checkpoint") from error
        for link in links:
            with contextlib.suppress(*_ENDED_PROCESS_ERRORS):  # Or another thread has closed it.
                # The link's own mode shows how the file was opened.
                target, is_writable = link.readlink(), link.lstat().st_mode & stat.S_IWUSR
                for root in filter(target.is_relative_to, roots if is_writable else ()):
                    paths.add(roots[root] / target.relative_to(root))
        return sorted(paths)

    def kill(self) -> None:
        """End the process, and free its resources."""
        self._unlink_segments()
        self._process.kill()
        self._cleanup.close()
        self._process.wait()
        # The MPI process of a script must not write to the directory that is about to be restored.
        if self.mpi_pid not in (None, self._process.pid):
            wait_for_status(self.mpi_pid, ())

    def _start(
        self,
        command: Sequence[str],
        directory: Path,
        environment: dict[str, str],
        descriptors: Sequence[int] = (),
        stdout: int | None = None,
    ) -> None:
        self.directory = directory
        inherited = [self._pmi.model_end.fileno(), *(pipe[0] for pipe in self._lifelines)]
        try:
            self._process = subprocess.Popen(
                command,
                cwd=directory,
                env={**environment, **self._pmi.get_environment(), "PWD": str(directory)},
                stdout=stdout,
                pass_fds=[*inherited, *descriptors],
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
            self._process.wait()

        selector.register(process_descriptor, selectors.EVENT_READ, handle_exit)
        registration.callback(selector.unregister, process_descriptor)

    def _adopt_mpi_process(self, pid: int) -> None:
        if self.mpi_pid is not None:
            raise ProgramError("the executable started a second MPI program; run one per job")
        self.mpi_pid = pid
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

    def _unlink_segments(self) -> None:
        """MPICH removes its shared memory only in `MPI_Finalize`, so SIGKILL would leak it."""
        self._record_segments()
        while self._segments:
            Path(self._segments.pop()).unlink(missing_ok=True)

    def _record_segments(self) -> None:
        with contextlib.suppress(OSError):  # The process is gone, or has not called MPI_Init.
            for line in Path(f"/proc/{self.mpi_pid}/maps").read_bytes().splitlines():
                path = os.fsdecode(line.split(maxsplit=5)[-1])
                if path.startswith(_SEGMENT_PREFIX):
                    self._segments.add(path)


def signal_on_activity(read_descriptor: int, pid: int, signal_number: int) -> None:
    """Have the kernel signal `pid` inside each write to a pipe, and at its last writer's close."""
    with contextlib.suppress(ProcessLookupError):
        fcntl.fcntl(read_descriptor, fcntl.F_SETOWN, pid)
    fcntl.fcntl(read_descriptor, fcntl.F_SETSIG, signal_number)
    fcntl.fcntl(read_descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)


def wait_for_status(pid: int | None, statuses: tuple[str, ...]) -> None:
    """Wait until a process that was just signalled has one of psutil's `statuses`, or has ended."""
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        while process.status() not in (*statuses, psutil.STATUS_ZOMBIE):
            os.sched_yield()


def create_no_pmi_error() -> ProgramError:
    """Without PMI, each process of another MPI library would run as a job of one rank."""
    return ProgramError(
        "the model has not called MPI_Init through PMI version 1. --exec supports MPICH and "
        "libraries derived from it, and not Open MPI or a build that uses only PMIx"
    )
