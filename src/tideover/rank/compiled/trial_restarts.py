"""Restarts a model without a fault, to show early whether it can continue from its files."""

import math
import time

from tideover.checks import Check
from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.rank.agent_link import Rollback
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.model_runner import ModelRunner
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.verification_schedule import VerificationSchedule
from tideover.rank.messages import RankSpecification
from tideover.rank.shared_words import IS_WAITING

# The other ranks get this time, and twice the first rank's, to print the job's first marker.
MARKER_TIMEOUT_SECONDS = 10.0
_MARKER_RULE = (
    "Every rank must print the --restart-marker, and must not wait for a rank that has printed it, "
    "as with markers in rank order. Process images need no marker"
)


class TrialRestarts:
    """Create it before the file monitor starts. All ranks take the same decisions."""

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        self._rank = specification.rank
        self._link = link
        self._compares_ranks = not settings.shared_directory and specification.rank_count > 1
        is_ignored = Check.MARKERS in specification.ignored_checks
        self._awaits_markers = settings.restart_marker is not None and not is_ignored
        self._schedule = VerificationSchedule(self._rank)
        self.is_verification = self._schedule.is_active

    def handle_boundary(self, runner: ModelRunner, *, is_first: bool) -> None:
        """Call before the agent is served. `is_first`: the job has had no earlier boundary."""
        if is_first and self._awaits_markers:
            self._wait_for_markers(runner)
        self._schedule.record_boundary(runner.step)
        if self._schedule.is_end(runner.step) and not runner.is_final:
            runner.is_final = runner.is_cut_short = True
        elif self._schedule.is_restart(runner.step):
            runner.write_restart()
            self._link.pass_fence("trial")
            runner.end_launch()
        elif is_first and self._compares_ranks and not runner.is_final:
            self._restart_if_files_are_missing(runner)

    def _wait_for_markers(self, runner: ModelRunner) -> None:
        """A checkpoint needs all ranks stopped in their markers at the same time."""
        seconds = MARKER_TIMEOUT_SECONDS + 2 * (time.monotonic() - runner.launch_time)
        self._link.deadline = time.monotonic() + seconds
        self._link.words[IS_WAITING] = 1
        try:
            self._link.pass_fence("first-marker")
        except TimeoutError:
            raise ProgramError(
                f"this rank is stopped in its first restart marker, and {seconds:.0f} s later "
                f"another rank has printed none, so no checkpoint can be saved. {_MARKER_RULE}. If "
                f"a rank is only slower, resume with {Check.MARKERS.option}"
            ) from None
        except Rollback:  # --step-timeout may be shorter than `seconds`.
            if not self._rank:
                print_message(
                    f"warning: a rank had printed no marker before this rollback. {_MARKER_RULE}"
                )
            raise
        finally:
            self._link.words[IS_WAITING] = 0
            self._link.deadline = math.inf

    def _restart_if_files_are_missing(self, runner: ModelRunner) -> None:
        """Only a restart shows whether a rank without files gets its state from another rank."""
        runner.write_restart()
        kind = "with files" if runner.has_restart_files else "without files"
        entries = self._link.pass_fence("files", {kind: str(self._rank), f"{runner.step}": ""})
        if entries.keys() != {"with files", "without files", f"{runner.step}"}:
            return
        if not self._rank:
            print_message(
                f"rank {entries['without files']} has no restart file, so the model is restarted "
                f"at step {runner.step} as a test. If all ranks read one file, use "
                "--shared-directory"
            )
        runner.end_launch()
