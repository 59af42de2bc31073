"""The processes that a model starts, as with `system("gzip FILE &")`."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from tideover.output.background_writers import (
    may_write_to,
    read_working_directory,
    wait_for_writers,
)
from tideover.rank.compiled.process_files import ENDED_PROCESS_ERRORS
from tideover.rank.stop_signals import STOP_SIGNALS
from tideover.system_calls import adopt_orphans, list_child_pids

_CHILD_FAULTS_INDEX = 8  # Of cminflt in /proc/PID/stat, after the command.


class ChildProcesses:
    """Create it before a launch. The driver's other children, such as its guard, are left alone."""

    def __init__(self) -> None:
        adopt_orphans()
        self._driver = psutil.Process()
        self._other_pids = set(list_child_pids(self._driver.pid))
        self._startup_pids: set[int] = set()
        self._startup_ns = 0

    def record_startup(self) -> None:
        """Exempt the processes that exist in `MPI_Init`: the model, its wrapper and their tools."""
        self._startup_ns = time.time_ns()
        self._startup_pids = self.list_pids()

    def list_pids(self) -> set[int]:
        """Return the launched process and all that it has started."""
        return {pid for pid, _ in self._iterate_descendants(self._driver.pid)}

    def count_reaped_faults(self) -> int:
        """Return the page faults of the children that the start-up's processes have reaped."""
        count = 0
        for pid in self._startup_pids:
            with contextlib.suppress(*ENDED_PROCESS_ERRORS):
                fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].split()
                count += int(fields[_CHILD_FAULTS_INDEX])
        return count

    def wait_for_writes(self, launched_pid: int, directory: Path) -> bool:
        """Wait for later processes that were left in the background, or that use `directory`.

        Return whether one of the `STOP_SIGNALS` has ended a process in the background.
        """
        exit_codes: set[int | None] = set()

        def describe_writer() -> str | None:
            for pid, parent_pid in self._iterate_descendants(self._driver.pid):
                if pid == launched_pid or pid in self._startup_pids:
                    continue
                with contextlib.suppress(psutil.Error):
                    process, is_orphan = psutil.Process(pid), parent_pid == self._driver.pid
                    if process.status() == psutil.STATUS_ZOMBIE:
                        if is_orphan:
                            exit_codes.add(process.wait())
                    elif (
                        is_orphan or may_write_to(process, directory) or self._names_output(process)
                    ):
                        return f"the child process {process.name()!r}"
            return None

        wait_for_writers(describe_writer)
        return any(exit_codes & {-number, 128 + number} for number in STOP_SIGNALS)

    def kill_all(self) -> None:
        """Call after the launched process is reaped. Each round adopts the last one's children."""
        while pids := set(list_child_pids(self._driver.pid)) - self._other_pids:
            for process in map(psutil.Process, pids):
                process.kill()
                process.wait()

    def _names_output(self, process: psutil.Process) -> bool:
        """Return whether an argument is the relative path of a file written since start-up."""
        directory, command = read_working_directory(process), process.cmdline()
        if command == psutil.Process(process.ppid()).cmdline():  # A worker that was only forked.
            return False
        for path in map(Path, " ".join(command[1:]).split()):
            with contextlib.suppress(OSError):
                is_file = not path.is_absolute() and (directory / path).is_file()
                if is_file and (directory / path).stat().st_mtime_ns > self._startup_ns:
                    return True
        return False

    def _iterate_descendants(self, parent_pid: int) -> Iterator[tuple[int, int]]:
        """Yield each process id with its parent's."""
        for pid in list_child_pids(parent_pid):
            if pid not in self._other_pids:
                yield pid, parent_pid
                yield from self._iterate_descendants(pid)
