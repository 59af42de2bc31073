"""Reports a model's searches of its working directory to the agent's `SearchCheck`."""

import glob
import os
from pathlib import Path

from tideover.output.search_patterns import INFERRED_PREFIX, infer_pattern
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.run_directory import RunDirectory
from tideover.rank.files.watch import FileWatch
from tideover.rank.output_searches import ReportedSearches


class ModelSearches(ReportedSearches):
    """Has the Python client's exact patterns, and those that the file monitor infers.

    Without `is_enabled`, it reports none.

    Attributes:
        startup_patterns: Those that the job used before its first boundary. No boundary
            separates a restart's start-up from its first step or its exit, so only these do.
    """

    def __init__(
        self, link: DriverLink, watch: FileWatch, run_directory: RunDirectory, *, is_enabled: bool
    ) -> None:
        super().__init__(link.send)
        self._link, self._watch, self._run_directory = link, watch, run_directory
        self._is_enabled = is_enabled
        self.startup_patterns: tuple[bytes, ...] = ()
        self._client_patterns: set[Path] = set()

    def add_client_pattern(self, pattern: Path) -> None:
        """Keep the absolute `pattern` as a pending search."""
        directory = self._link.output.path
        for root in (directory, directory.resolve()) if self._is_enabled else ():
            if root in pattern.parents:
                self._client_patterns.add(pattern.relative_to(root))

    def discard_pending(self) -> None:
        """Exempt the searches of a hook, or of a process whose steps are rolled back."""
        self._take_pending()

    def end_startup(self) -> None:
        """Exempt the pending searches, which only look for the files of an earlier run."""
        self.startup_patterns = tuple(self._take_pending())

    def report_pending(self, *steps: int, includes_startup: bool = False) -> None:
        """Report the new searches, except those for the rank's restart files of any step.

        Args:
            steps: The restart files of one of them exist.
            includes_startup: Also exempts a search that finds other files beside restart files.
        """
        skipped_patterns = {*self.patterns, *(self.startup_patterns if includes_startup else ())}
        patterns = [item for item in self._take_pending() if item not in skipped_patterns]
        if not patterns:
            return
        restart_patterns = {
            infer_pattern(path)
            for step in steps
            for path in self._run_directory.list_restart_paths(step)
        }
        for pattern in map(os.fsdecode, patterns):
            matches = {pattern}
            if not pattern.startswith(INFERRED_PREFIX):
                paths = glob.iglob(pattern, root_dir=self._link.output.path, recursive=True)
                matches = set(map(infer_pattern, paths))
            finds_restart_file = not matches.isdisjoint(restart_patterns)
            if not (finds_restart_file and (includes_startup or matches <= restart_patterns)):
                self.add_pattern(os.fsencode(pattern))

    def _take_pending(self) -> list[bytes]:
        if not self._is_enabled:
            return []
        patterns, self._client_patterns = self._client_patterns, set()
        return sorted(map(bytes, patterns)) + self._watch.take_searches()
