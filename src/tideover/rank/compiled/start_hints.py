"""Names the likely cause of a launch that would otherwise hang until `--step-timeout`.

A valid model can be just as slow to start, so these are messages and not errors.
"""

import threading

from tideover.console import print_message
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.messages import RankSpecification

DELAY_SECONDS = 10


class StartHints:
    """Only the first and the last rank print, so that a large job prints each hint once."""

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        self._specification = specification
        self._settings = settings
        self._link = link
        self._lacks_files = False
        self._timer: threading.Timer | None = None

    def start_launch(self, *, lacks_files: bool) -> None:
        """`lacks_files`: the launch is a restart, and this rank has no restart file."""
        rank, self._lacks_files = self._specification.rank, lacks_files
        if lacks_files and rank == self._specification.rank_count - 1:
            self._schedule_message(
                f"rank {rank} has finished no step {DELAY_SECONDS} s after its restart"
                + self.describe_missing_files()
            )

    def reach_first_boundary(self) -> None:
        """Have rank 0 report it if the other ranks do not follow."""
        self.cancel()
        self._lacks_files = False
        if not self._specification.rank:
            action = "call tideover_begin_checkpoint"
            if self._settings.restart_marker:
                action = "print the --restart-marker"
            self._schedule_message(
                f"rank 0 has reported a step, and {DELAY_SECONDS} s later some rank has not; no "
                f"checkpoint is saved unless all ranks {action}"
            )
        self._link.enter_fence("first-boundary", {}, lambda _: self.cancel())

    def describe_missing_files(self) -> str:
        """Return an addition to an error message, which is empty if the rank had restart files."""
        return self._lacks_files * (
            "; this rank has no restart file of its own, and one that all ranks read needs "
            "--shared-directory"
        )

    def cancel(self) -> None:
        """Print nothing more about this launch."""
        if self._timer is not None:
            self._timer.cancel()

    def _schedule_message(self, text: str) -> None:
        self._timer = threading.Timer(DELAY_SECONDS, print_message, [text])
        self._timer.start()
