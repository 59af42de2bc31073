"""Finds what a process holds during one collective and no image can hold, such as a pipe.

That collective is then no boundary, as if a request were pending.
"""

import os
import re
import signal
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from tideover.compiled.calls.library import OTHER_MODES
from tideover.compiled.image.process_resources import ObstacleError, ProcessResources
from tideover.compiled.image.threads import OPENMP_LIBRARIES
from tideover.errors import ProgramError
from tideover.rank.compiled.process_files import ENDED_PROCESS_ERRORS
from tideover.rank.mpi import api
from tideover.rank.mpi.communicator import Comm
from tideover.system_calls import list_child_pids
from tideover.units import format_duration

_STATUS_FIELDS = re.compile(rb"\n(Threads|SigPnd|ShdPnd|SigIgn|SigCgt):\s*(\w+)")
_CHILD_SIGNAL_BIT = 1 << (signal.SIGCHLD - 1)
# The limit for a resource that prevents the first boundary, which is probably kept for good.
_FIRST_TIMEOUT_SECONDS = 10.0


class ObstacleCheck:
    """For the process `pid`. An obstacle that stays for `timeout_seconds` is an error.

    Args:
        is_shared: The ranks have one working directory.
    """

    def __init__(
        self,
        pid: int,
        inspect_resources: Callable[[], ProcessResources],
        world: Comm,
        timeout_seconds: float,
        *,
        is_shared: bool,
    ) -> None:
        self._pid = pid
        self._inspect_resources = inspect_resources
        self._world = world
        self._timeout_seconds = timeout_seconds
        self._is_shared = is_shared
        self._start_time: float | None = None
        self._resource: str | None = None

    def has_obstacle(self, *, is_first: bool) -> bool:
        """Return whether any rank has one. All call it. `is_first` holds until a first boundary."""
        event, self._resource, unlinked_files = None, None, []
        try:
            status = dict(_STATUS_FIELDS.findall(Path(f"/proc/{self._pid}/status").read_bytes()))
            if not (event := self._describe_pending_event(status)):
                resources = self._inspect_resources()
                _check_threads(resources, int(status[b"Threads"]))
                unlinked_files = resources.list_unlinked_files() if self._is_shared else []
        except ObstacleError as error:
            self._resource = error.description
        except (*ENDED_PROCESS_ERRORS, KeyError) as error:  # The next call reports an exit.
            event = f"cannot be inspected ({error})"
        flags = np.array([bool(event or self._resource), bool(unlinked_files)])
        self._world.Allreduce(api.IN_PLACE, flags, api.LOR)
        if flags[1] and (name := _find_shared_name(self._world.allgather(unlinked_files))):
            self._resource, flags[0] = f"writes {name}, which two ranks have open", True
        self._check_duration(event or self._resource, is_first=is_first and not event)
        return bool(flags[0])

    def check_exit(self) -> None:
        """Call if the model has had no boundary, so that a short run shows a lasting obstacle."""
        if self._resource is not None:
            raise _create_error(self._resource, "in its last collective, and has had no boundary")

    def _check_duration(self, obstacle: str | None, *, is_first: bool) -> None:
        now, seconds = time.monotonic(), self._timeout_seconds
        self._start_time = None if obstacle is None else self._start_time or now
        if is_first and self._resource and seconds > _FIRST_TIMEOUT_SECONDS:
            seconds, origin = _FIRST_TIMEOUT_SECONDS, "before its first boundary"
        else:
            origin = "a quarter of --max-loss"
        if obstacle and now - (self._start_time or now) > seconds:
            period = f"in every collective for {format_duration(seconds)}, {origin}"
            raise _create_error(obstacle, period)

    def _describe_pending_event(self, status: dict[bytes, bytes]) -> str | None:
        if int(status[b"SigPnd"], 16) | int(status[b"ShdPnd"], 16):
            return "has a blocked signal pending"
        # A capture waits for a child that a handler reaps.
        reaps_children = (
            int(status[b"SigIgn"], 16) | int(status[b"SigCgt"], 16)
        ) & _CHILD_SIGNAL_BIT
        if not reaps_children and list_child_pids(self._pid):
            return "has a child process that it has not waited for"
        return None


def _check_threads(resources: ProcessResources, thread_count: int) -> None:
    names = (os.path.basename(mapping.name) for mapping in resources.mappings)
    if thread_count > 1 and not any(name.startswith(OPENMP_LIBRARIES) for name in names):
        raise ObstacleError(f"has {thread_count} threads in an MPI call")


def _find_shared_name(files_by_rank: list[list[tuple[int, str, bool]]]) -> str | None:
    """Each image would hold its own copy of an unlinked file, and miss the other's writes."""
    ranks_by_inode: dict[int, set[int]] = {}
    for rank, files in enumerate(files_by_rank):
        for inode, _, _ in files:
            ranks_by_inode.setdefault(inode, set()).add(rank)
    names = (
        name
        for files in files_by_rank
        for inode, name, is_writable in files
        if is_writable and len(ranks_by_inode[inode]) > 1
    )
    return next(names, None)


def _create_error(obstacle: str, period: str) -> ProgramError:
    return ProgramError(
        f"the model {obstacle} {period}, and an image cannot hold that. {OTHER_MODES}"
    )
