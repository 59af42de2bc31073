"""Restarts a model without a fault, to show early whether it can continue from its files."""

from tideover.console import print_message
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.model_runner import ModelRunner
from tideover.rank.compiled.verification_schedule import VerificationSchedule
from tideover.rank.messages import RankSpecification


class TrialRestarts:
    """Create it before the file monitor starts. All ranks take the same decisions."""

    def __init__(
        self, specification: RankSpecification, link: DriverLink, *, has_own_directory: bool
    ) -> None:
        self._rank = specification.rank
        self._link = link
        self._compares_ranks = has_own_directory and specification.rank_count > 1
        self._schedule = VerificationSchedule(self._rank)
        self.is_verification = self._schedule.is_active

    def handle_boundary(self, runner: ModelRunner, *, is_first: bool) -> None:
        """Call before the agent is served. `is_first`: the job has had no earlier boundary."""
        self._schedule.record_boundary(runner.step)
        if self._schedule.is_end(runner.step) and not runner.is_final:
            runner.is_final = runner.is_cut_short = True
        elif self._schedule.is_restart(runner.step):
            runner.write_restart()
            self._link.pass_fence("trial")
            runner.end_launch()
        elif is_first and self._compares_ranks and not runner.is_final:
            self._restart_if_files_are_missing(runner)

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
