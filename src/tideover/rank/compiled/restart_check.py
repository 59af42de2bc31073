"""Compares a restarted interval with the uninterrupted one, once per job.

The model waits at its second boundary while another process repeats the interval from a copy of the
first boundary's files. The job continues in the original process, so the check changes no result.
"""

import contextlib
import hashlib
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

import psutil

from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.memory import read_memory
from tideover.output.scanner import list_tree
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.model_runner import ModelRunner
from tideover.rank.messages import RankSpecification

MAX_LISTED_FILE_COUNT = 4
# The check needs this multiple of the model's present memory and disk space to be free.
_RESOURCE_MARGIN = 2


class RestartCheck:
    """All ranks take the same decisions."""

    def __init__(
        self, specification: RankSpecification, link: DriverLink, runner: ModelRunner
    ) -> None:
        self._specification, self._link = specification, link
        self._runner, self._files = runner, runner.files
        self._start_step = 0

    def handle_boundary(self) -> None:
        """Raise `ProgramError` if a restart changes a file."""
        runner, files = self._runner, self._files
        if not files.needs_restart_check:
            return
        if runner.boundary_count == 1 and not runner.is_final and self._prepare_check():
            return
        if runner.boundary_count == 2 and not runner.is_final:
            self._compare_interval()
        files.needs_restart_check = False
        for copy in files.trial_copies:
            copy.discard()

    def _prepare_check(self) -> bool:
        """Copy the boundary's files, unless any rank cannot run the check."""
        obstacles = self._link.pass_fence("check-obstacles", self._find_obstacles())
        if obstacles:
            if "disabled" not in obstacles and not self._specification.rank:
                print_message(
                    f"too little {' and '.join(obstacles)} is free to check that the model's "
                    "restart is exact; use `tideover verify`"
                )
            return False
        self._write_restart()
        self._start_step = self._runner.step
        for copy in self._files.trial_copies:
            copy.discard()
            copy.update()
        return True

    def _find_obstacles(self) -> dict[str, str]:
        specification = self._specification
        factor = _RESOURCE_MARGIN * (
            specification.rank_count if specification.is_loopback else specification.group_size
        )
        root, memory_bytes = self._link.output.path, 0
        with contextlib.suppress(psutil.Error):
            memory_bytes = psutil.Process(self._runner.mpi_pid).memory_info().rss
        file_bytes = 2 * sum(item.st_size for item in list_tree(root).values())
        conditions = {
            "disabled": not self._specification.is_divergence_fatal,
            "memory": read_memory().available_bytes < factor * memory_bytes,
            "disk space": shutil.disk_usage(root).free < factor * file_bytes,
        }
        return {name: "" for name, is_met in conditions.items() if is_met}

    def _compare_interval(self) -> None:
        self._write_restart()
        expected = self._hash_files()
        if (actual := self._repeat_interval(0)) is None:
            return
        paths = {path for path, _ in expected.items() ^ actual.items()}
        if not self._link.pass_fence("check-result", {"differs": ""} if paths else {}):
            return
        if (repeated := self._repeat_interval(1)) is None:
            return
        # A file that differs between two restarts, such as a log with timers, shows nothing.
        paths -= {path for path, _ in actual.items() ^ repeated.items()}
        if paths:
            names = ", ".join(map(repr, sorted(paths)[:MAX_LISTED_FILE_COUNT]))
            raise ProgramError(
                f"the model's restart is not exact: after a trial restart at step "
                f"{self._start_step}, {len(paths)} file(s) differ from those of the uninterrupted "
                f"run at step {self._runner.step}: {names}. The restart files must hold the whole "
                "state and follow all output of their step, and a restart must keep earlier "
                "output. If the difference is harmless, resume with --ignore-divergence"
            )
        self._link.pass_fence("check-passed")

    def _repeat_interval(self, trial_index: int) -> dict[str, str] | None:
        """Return the files' digests, or None if the interval ended at another step on any rank."""
        runner, digests = self._runner, {}
        with self._files.use_trial_copy(trial_index):
            is_comparable = runner.run_trial(
                self._start_step, lambda: digests.update(self._hash_files())
            )
        return digests if is_comparable else None

    def _write_restart(self) -> None:
        if not self._runner.is_written:
            self._runner.write_restart()

    def _hash_files(self) -> dict[str, str]:
        digests = {}
        for name, path in self._iterate_files():
            with path.open("rb", buffering=0) as file:
                digests[name] = hashlib.file_digest(file, "sha256").hexdigest()
        return digests

    def _iterate_files(self) -> Iterator[tuple[str, Path]]:
        temporary_paths = self._files.run_directory.list_temporary_paths()
        roots = {"": self._link.output.path, "client/": self._files.restart_directory}
        for prefix, root in roots.items():
            for path, status in list_tree(root).items():
                if stat.S_ISREG(status.st_mode) and prefix + path not in temporary_paths:
                    yield prefix + path, root / path
