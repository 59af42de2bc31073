"""Stops a model in which one rank uses a file that another has written.

Each rank has a working directory of its own, so it would miss that file or read an old copy.
"""

import fnmatch
import os
from collections.abc import Iterable, Sequence

from tideover.compiled.image.working_directory import WorkingDirectory
from tideover.errors import ProgramError
from tideover.output.scanner import list_tree
from tideover.rank.files.accesses import Access
from tideover.rank.mpi.communicator import Comm

_REMEDY = (
    "which this rank has written, but each rank has its own working directory. Add "
    "--shared-directory with a path that all nodes mount, and start again with --fresh"
)


class ForeignFileCheck:
    """Compares the other ranks' accesses with the steps in which this rank had written a path."""

    def __init__(self, world: Comm, directory: WorkingDirectory) -> None:
        self._world = world
        self._directory = directory
        self._accesses: list[tuple[str, int]] = []
        # A directory and a pattern that this rank has listed, the step, and its subdirectories.
        self._listings: list[tuple[str, int, set[str]]] = []
        # The step from which a path has been written, and the periods of those that are removed.
        self._first_steps: dict[str, int] = {}
        self._ended_periods: dict[str, list[tuple[int, int]]] = {}
        # The first step that used a directory. Its name ends with a slash, as does a missed path.
        self._directory_steps: dict[str, int] = {}

    @property
    def has_accesses(self) -> bool:
        """Whether all ranks need to call `compare_accesses`."""
        return bool(self._accesses or self._listings)

    def reset(self) -> None:
        """Call after the directory has been restored."""
        self._accesses, self._first_steps, self._ended_periods = [], {}, {}
        self._listings = []
        tree = list_tree(self._directory.path)
        self._update_periods(tree, 0)
        self._directory_steps = {
            f"{name}/": -1 for name in tree if not self._directory.is_input(name)
        }

    def add_accesses(
        self, accesses: Sequence[Access], missed_names: Iterable[str], step: int
    ) -> None:
        """Call at the end of `step`, with the relative paths that it has used, and has missed."""
        # A message within the step can order another rank's mkdir before a write that has failed.
        parents = {os.path.dirname(os.fsdecode(name)) for name, use in accesses if use == "change"}
        self._accesses += [(f"{name}/", step + (name in parents)) for name in missed_names]
        for name, use in ((os.fsdecode(name), use) for name, use in accesses):
            path = self._directory.path / name
            if name.partition("/")[0] == "..":
                continue
            if use.endswith("listing"):
                subdirectories = {item.name for item in path.parent.glob("*/")}
                self._listings.append((name, step, subdirectories))
            elif path.is_dir() and not path.is_symlink():
                if self._directory.is_input(name):  # Another rank may have removed its copy.
                    self._accesses.append((name, step))
                else:
                    self._directory_steps.setdefault(f"{name}/", step)
                if use == "change":  # It may have been renamed.
                    self._update_periods((f"{name}/{item}" for item in list_tree(path)), step)
            else:
                self._accesses.append((name, step))
                self._update_periods([name], step)

    def compare_accesses(self) -> None:
        """Raise `ProgramError` if another rank has used a file of this one."""
        uses_by_rank = self._world.allgather((self._accesses, self._listings))
        for rank, (accesses, listings) in enumerate(uses_by_rank):
            if rank == self._world.rank:
                continue
            for name, step in accesses:
                if self._was_written(name, step):
                    raise ProgramError(
                        f"rank {rank} uses the file {name!r}, {_REMEDY}, or let the model use one "
                        "file for each rank"
                    )
            for search, step, subdirectories in listings:
                directory, pattern = os.path.split(search)
                if name := self._find_missed_entry(directory, pattern, step, subdirectories):
                    raise ProgramError(
                        f"rank {rank} lists the directory {directory or '.'!r} and misses "
                        f"{name!r}, {_REMEDY}, or let the model name its files without a wildcard"
                    )
        self._accesses, self._listings, self._ended_periods = [], [], {}

    def _find_missed_entry(
        self, directory: str, pattern: str, step: int, subdirectories: set[str]
    ) -> str | None:
        for name in (*self._first_steps, *self._ended_periods, *self._directory_steps):
            parent, base_name = os.path.split(name.removesuffix("/"))
            is_missed = parent == directory and base_name not in subdirectories
            if is_missed and fnmatch.fnmatch(base_name, pattern) and self._was_written(name, step):
                return name
        return None

    def _was_written(self, name: str, step: int) -> bool:
        if name.endswith("/"):
            is_earlier = self._directory_steps.get(name, step) < step
            return is_earlier and (self._directory.path / name).is_dir()
        if any(first <= step <= last for first, last in self._ended_periods.get(name, ())):
            return True
        if name in self._first_steps:
            return self._first_steps[name] <= step and self._directory.is_written(name)
        # An input may have been changed through a descriptor that an earlier step opened.
        return self._directory.is_input(name) and self._directory.is_written(name)

    def _update_periods(self, names: Iterable[str], step: int) -> None:
        for name in names:
            if self._directory.is_written(name):
                self._first_steps.setdefault(name, step)
            elif name in self._first_steps:
                self._ended_periods.setdefault(name, []).append((self._first_steps.pop(name), step))
