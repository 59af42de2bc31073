"""Compares steps after a restart with the same steps of the process that ran through them.

The job continues in its own process, so the check changes no result. It covers an early interval
and, after a real restart, the last interval up to the exit. If a restart may have destroyed a file
that neither shows, a run from the job's beginning decides.
"""

import contextlib
import os
import shlex
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import psutil

from tideover.checks import Check
from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.memory import read_memory
from tideover.output.scanner import list_tree
from tideover.rank.compiled.file_tails import is_intact
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.log_comparison import has_changed_result
from tideover.rank.compiled.model_runner import ModelRunner
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.trial_launch import ModelState, SavedBoundary
from tideover.rank.compiled.write_evidence import create_name_pattern
from tideover.rank.files.scope import FileScope
from tideover.rank.messages import RankSpecification
from tideover.rank.shared_words import IS_WAITING, STEP_STRIDE

# The early interval doubles until it has reached this duration or this number of boundaries.
INTERVAL_SECONDS = 10.0
CLIENT_BOUNDARY_COUNT, MARKER_BOUNDARY_COUNT = 256, 8
# The client's last step is unknown, so its checkpoints are copied, in this share of the time.
COPY_TIME_SHARE, MAX_LAST_INTERVAL_SECONDS = 0.01, 600.0
MAX_LISTED_FILE_COUNT = 4
_OUTSIDE_EFFECTS = (
    "the model writes outside its working directory, or its last commands use the network"
)
_NO_STEP_MESSAGE = (
    "the model was interrupted after its last step, and the job has no earlier checkpoint or has "
    "used it too often. After a restart at the last step, the final output lacks any value that "
    "only a step computes. If the restart files hold all that it needs, resume with "
    f"{Check.RESTART.option}. Otherwise pass an earlier checkpoint to --restart-from"
)
_TIMEOUT_FACTOR, _MIN_TIMEOUT_SECONDS = 3, 30.0
# The saved boundary and two trials, with room for what they write.
_DISK_FACTOR, _MEMORY_FACTOR = 4, 1.5
# A time in a file must differ between two trials, also with the 2 s resolution of a ZIP archive.
_TRIAL_DISTANCE_SECONDS = 2.1


class InexactOutputError(ProgramError):
    """The job's last checkpoint follows an inexact restart, so a resume must fail too."""


class NoStepError(ProgramError):
    """The coordinator relaunches the job from an earlier commit, or fails it with this text."""


class RestartCheck:
    """All ranks take the same decisions. A difference raises `ProgramError`."""

    def __init__(
        self,
        specification: RankSpecification,
        settings: ModelSettings,
        link: DriverLink,
        runner: ModelRunner,
    ) -> None:
        self._specification, self._settings = specification, settings
        self._link, self._runner = link, runner
        self._is_exempt = FileScope([], []).exclude([], [], specification.ignored_files).is_exempt
        self._early_start: SavedBoundary | None = None
        self._last_start: SavedBoundary | None = None
        self._returned_start: SavedBoundary | None = None
        self._returned_paths: set[str] = set()
        self._omission = ""  # Why the latest trial has not run.
        # The seconds from the launch to its first boundary, and when the saved boundaries ended.
        self._launch_seconds = self._early_time = self._last_time = 0.0
        self._copy_seconds, self._fence_count = 0.0, 0
        self._fence_name = "check"

    def handle_boundary(self) -> None:
        """Call when the agent lets the model go on, or before it is served at the last step."""
        runner, files = self._runner, self._runner.files
        if runner.boundary_count <= 1:
            self.discard()
            self._fence_name, self._fence_count = "check", 0
            self._launch_seconds = time.monotonic() - runner.launch_time
        if runner.boundary_count and runner.is_restarted:
            self._check_returned_files()
            if runner.is_final:
                self._refuse_undecidable_files()
        if not (runner.boundary_count and files.restart_check != "none"):
            return
        if files.restart_check == "early":
            if runner.boundary_count == 1 and not runner.is_final:
                self._early_start, self._early_time = self._save_boundary(), time.monotonic()
            elif self._early_start and self._has_interval_ended():
                # Without a restart, the output of a job that ends here is exact anyway.
                if runner.is_restarted or not runner.is_final:
                    self._compare_interval(self._early_start, runner.step)
                self._early_start.delete()
                self._early_start, files.restart_check = None, "last"
        if self._is_last_start_due():
            if self._last_start:
                self._last_start.delete()
            self._last_start, self._last_time = self._save_boundary(), time.monotonic()

    def check_last_launch(self) -> None:
        """Call before the exit. Raise `NoStepError` for a launch that no trial could check."""
        if self._runner.step < (self._settings.final_step or 0):
            raise NoStepError(
                f"the job has ended at the earlier --final-step {self._runner.step}; a new --job "
                "can continue with --restart-from"
            )
        if not self._runner.boundary_count and self._runner.files.has_trials and self._is_run_long:
            raise NoStepError(_NO_STEP_MESSAGE)

    def handle_exit(self) -> None:
        """Call after the model's exit. That shows results over the whole run, such as a mean."""
        # After a takeover at the last step, only the survivors have counted earlier fences.
        self._fence_name, self._fence_count = "exit-check", 0
        if not self._runner.boundary_count:
            self._launch_seconds = time.monotonic() - self._runner.launch_time
        if self._last_start and self._runner.boundary_count:
            is_old = time.monotonic() - self._last_time > MAX_LAST_INTERVAL_SECONDS
            if self._pass_fence({"old": ""} if is_old else {}):
                self._report_omission(f"step {self._last_start.step} is too early to repeat from")
            else:
                self._compare_interval(self._last_start, None)
        self.discard()
        if self._runner.is_restarted:
            self._check_ambiguous_files()

    def discard(self) -> None:
        """Forget the boundaries of a process that has ended."""
        for boundary in filter(None, (self._early_start, self._last_start, self._returned_start)):
            boundary.delete()
        self._early_start = self._last_start = self._returned_start = None

    def _check_returned_files(self) -> None:
        """A trial over one boundary shows whether it was the start-up that removed such a file."""
        runner, paths = self._runner, self._returned_paths
        if start := self._returned_start:
            if not self._compare_interval(start, runner.step, paths):
                self._refuse_ambiguity(paths)
            runner.files.returned_paths.difference_update(paths)
            start.delete()
            self._returned_start = None
        elif runner.is_written and not runner.is_final:
            self._returned_paths = paths = self._select_checked_paths(runner.files.returned_paths)
            if self._pass_fence({"returned": ""} if paths else {}):
                self._returned_start = self._save_boundary()
                if not self._returned_start:
                    self._refuse_ambiguity(paths)

    def _refuse_undecidable_files(self) -> None:
        """After the last checkpoint, a resume would restart the model at its last step."""
        paths = set[str]().union(*self._list_ambiguous_paths())
        if (plan := self._plan_whole_run(paths)) == "too long" or (
            plan == "repeat" and not self._agree_on_trial(is_saved=True)
        ):
            self._refuse_ambiguity(paths)

    def _check_ambiguous_files(self) -> None:
        runner, directory = self._runner, self._runner.files.run_directory
        paths, copies = self._list_ambiguous_paths()
        exit_paths = {
            path
            for path in runner.files.exit_tails.keys() - directory.list_restart_paths(runner.step)
            if runner.files.has_trials and not self._is_exempt_name(path)
        }
        trial = None
        if self._plan_whole_run(paths | copies | exit_paths) == "repeat":
            if not self._specification.rank:
                print_message("repeating the run without a restart, to check its output")
            self._last_start = SavedBoundary(
                self._specification, self._settings, self._link, runner, is_beginning=True
            )
            trial = self._compare_interval(self._last_start, None, paths | exit_paths)
            if trial is None:
                self._refuse_ambiguity(paths | copies)  # Repeated steps would leave it.
                if self._pass_fence({"unchecked": ""} if exit_paths else {}):
                    raise NoStepError(_NO_STEP_MESSAGE)
        elif exit_paths:
            raise NoStepError(_NO_STEP_MESSAGE)
        if trial is None:
            self._refuse_ambiguity(paths | copies)
        elif trial.run_directory:
            for path in copies - list_tree(trial.run_directory.path).keys():
                (directory.path / path).unlink()
        self.discard()

    def _list_ambiguous_paths(self) -> tuple[set[str], set[str]]:
        """Return those of the output files, and those of the `RestartCopies`."""
        files, directory = self._runner.files, self._runner.files.run_directory
        last_paths = directory.list_restart_paths(self._runner.step)
        return (
            self._select_checked_paths(files.list_ambiguous_paths()),
            self._select_checked_paths(
                directory.copies.list_ambiguous_paths(directory.path, last_paths)
            ),
        )

    def _plan_whole_run(self, paths: set[str]) -> Literal["needless", "too long", "repeat"]:
        """Decide on a run from the job's beginning, which would check `paths`."""
        entries = {"needed": ""} if paths else {}
        if self._is_run_long:
            entries["long"] = ""
        if "needed" not in (entries := self._pass_fence(entries)):
            return "needless"
        self._omission = "the run is too long to repeat"
        return "too long" if "long" in entries else "repeat"

    @property
    def _is_run_long(self) -> bool:
        is_long = self._runner.files.run_seconds > MAX_LAST_INTERVAL_SECONDS
        return is_long or bool(self._specification.imported_step)

    @property
    def _checks_output(self) -> bool:
        return (
            Check.LOST_OUTPUT not in self._specification.ignored_checks
            and self._specification.is_divergence_fatal
            and self._runner.files.has_trials
        )

    def _select_checked_paths(self, paths: set[str]) -> set[str]:
        return {path for path in paths if self._checks_output and not self._is_exempt_name(path)}

    def _has_prefix(self, trial: ModelState, path: str) -> bool:
        """A file that the exit appends to may differ earlier, as a log of many launches does."""
        tail, own_root = self._runner.files.exit_tails.get(path), self._link.output.path
        with contextlib.suppress(OSError):
            if tail and trial.run_directory and is_intact(own_root, tail):
                ambiguous_paths = self._runner.files.list_ambiguous_paths()
                is_ambiguous = self._checks_output and path in ambiguous_paths
                return is_ambiguous or is_intact(trial.run_directory.path, tail)
            if tail and tail.write_pattern in ("open", "appended"):  # The launch overwrote it.
                return Check.LOST_OUTPUT not in self._specification.ignored_checks
        return True

    def _refuse_ambiguity(self, paths: set[str]) -> None:
        if paths:
            raise ProgramError(
                f"a restart has overwritten, removed or left behind {min(paths)!r}. A run without "
                f"a restart might not have, and the job cannot check that, since {self._omission}. "
                "If the file needs none of its earlier content, resume with --ignore-file "
                f"{shlex.quote(create_name_pattern(min(paths)))}"
            )

    def _is_last_start_due(self) -> bool:
        runner = self._runner
        if runner.is_final or not runner.is_restarted or runner.files.restart_check == "none":
            return False
        if (final_step := self._settings.final_step) is not None:
            return final_step - runner.step <= self._link.words[STEP_STRIDE]
        if runner.boundary_count == 1 or not runner.is_written:
            return runner.boundary_count == 1
        is_early = self._copy_seconds > COPY_TIME_SHARE * (time.monotonic() - self._last_time)
        return not self._pass_fence({"early": ""} if is_early else {})

    def _has_interval_ended(self) -> bool:
        count = self._runner.boundary_count - 1
        limit = MARKER_BOUNDARY_COUNT if self._settings.restart_marker else CLIENT_BOUNDARY_COUNT
        if self._runner.is_final or count >= limit:
            return True
        is_due = time.monotonic() - self._early_time >= INTERVAL_SECONDS
        entries = {"due": ""} if is_due else {}
        return count.bit_count() == 1 and bool(self._pass_fence(entries))

    def _save_boundary(self) -> SavedBoundary | None:
        if not self._agree_on_trial(is_saved=False):
            self._runner.files.restart_check = "none"
            return None
        self._write_restart()
        start_time = time.monotonic()
        with self._pause_step():
            boundary = SavedBoundary(self._specification, self._settings, self._link, self._runner)
            self._pass_fence()
        self._copy_seconds = time.monotonic() - start_time
        self._runner.check_model_waits()
        return boundary

    def _compare_interval(
        self, start: SavedBoundary, end_step: int | None, selected_paths: set[str] | None = None
    ) -> ModelState | None:
        """Return the trial's files, or None if no trial could decide."""
        seconds = self._launch_seconds + self._runner.files.run_seconds - start.run_seconds
        timeout_seconds = _MIN_TIMEOUT_SECONDS + _TIMEOUT_FACTOR * seconds
        if not self._agree_on_trial(is_saved=True):
            return None
        if end_step is not None:
            self._write_restart()
        with self._pause_step():
            if not (first := self._run_trial(start, end_step, timeout_seconds)):
                if selected_paths is None and self._specification.is_divergence_fatal:
                    raise _create_trial_error(self._omission, end_step)
                return None
            trial_time = time.monotonic()
            paths = start.get_job_state().list_differences(first)
            if selected_paths is not None:
                paths = {path for path in paths & selected_paths if self._has_prefix(first, path)}
            paths = {path for path in paths if not self._is_exempt_name(path)}
            self._runner.files.sampler.add_transient_paths(start.list_removed_paths())
            launch_time = time.time() - (time.monotonic() - self._runner.launch_time)
            job = start.get_job_state()
            if start.is_restart:
                log_paths = job.list_logs(first, paths, start.creation_time, launch_time)
            else:
                log_paths = first.list_logs(job, paths, launch_time, launch_time)
            paths -= log_paths
            self._runner.check_model_waits()
            kinds = {"differs": paths, "log": log_paths}
            entries = self._pass_fence({kind: min(item) for kind, item in kinds.items() if item})
            if "log" in entries and not self._specification.rank:
                print_message(
                    f"warning: a restart changes start-up messages or timers in {entries['log']!r}"
                )
            if "differs" not in entries:
                return first
            if end_step is None and not self._specification.is_divergence_fatal:
                if not self._specification.rank:
                    print_message(
                        f"warning: a restart changes {entries['differs']!r} at the exit, which "
                        "--ignore-divergence accepts"
                    )
                return first
            self._link.wait_until(lambda: time.monotonic() > trial_time + _TRIAL_DISTANCE_SECONDS)
            if not (second := self._run_trial(start, end_step, timeout_seconds)):
                return None
            # A file that differs between two restarts shows nothing, unless only its timers differ.
            varying_paths = paths & first.list_differences(second)
            if job.run_directory and first.run_directory:
                roots = job.run_directory.path, first.run_directory.path
                original, restarted = roots if start.is_restart else roots[::-1]
                varying_paths -= {
                    path
                    for path in first.list_logs(second, varying_paths, launch_time, launch_time)
                    if has_changed_result(original / path, restarted / path)
                }
            paths -= varying_paths
            if paths - (first.run_directory.list_edited_inputs() if first.run_directory else set()):
                raise _create_error(sorted(paths), start, end_step)
            # A wrapper script may set a restart flag in an input, but its edit must not accumulate.
            if self._pass_fence({"edited": ""} if paths else {}):
                start.adopt_files(first, paths)
                third = self._run_trial(start, end_step, timeout_seconds)
                if paths := paths & first.list_differences(third) if third else paths:
                    raise _create_error(sorted(paths), start, end_step)
                self._pass_fence()
        return first

    def _run_trial(
        self, start: SavedBoundary, end_step: int | None, timeout_seconds: float
    ) -> ModelState | None:
        result = start.run_trial(end_step, timeout_seconds)
        if isinstance(result, str):
            self._report_omission(f"in a trial restart at step {start.step}, {result}")
            return None
        return result

    def _agree_on_trial(self, *, is_saved: bool) -> bool:
        """Return whether a second process can run beside the job's own on every rank."""
        specification, runner = self._specification, self._runner
        rank_count = (
            specification.rank_count if specification.is_loopback else specification.group_size
        )
        root, memory_bytes = self._link.output.path, 0
        with contextlib.suppress(psutil.Error):
            memory_bytes = psutil.Process(runner.mpi_pid).memory_info().rss if runner.mpi_pid else 0
        file_bytes = _measure_tree(runner.files.restart_directory) + _measure_tree(root)
        disk_bytes = (
            _DISK_FACTOR * file_bytes * (1 if self._settings.shared_directory else rank_count)
        )
        conditions = {
            _OUTSIDE_EFFECTS: runner.has_outside_writes,
            "too little memory is free for a second process": (
                read_memory().available_bytes < _MEMORY_FACTOR * memory_bytes * rank_count
            ),
            "too little disk space is free for copies of its files": (
                not is_saved and shutil.disk_usage(root).free < disk_bytes
            ),
        }
        entries = {reason: "" for reason, is_met in conditions.items() if is_met}
        if reasons := self._pass_fence(entries):
            self._report_omission(min(reasons))
        return not reasons

    def _pass_fence(self, entries: dict[str, str] | None = None) -> dict[str, str]:
        self._fence_count += 1
        return self._link.pass_fence(f"{self._fence_name}-{self._fence_count}", entries)

    def _report_omission(self, reason: str) -> None:
        self._omission = reason
        if not self._specification.rank:
            print_message(
                f"warning: the job cannot check that the model's restart is exact: {reason}. Use "
                "`tideover verify`"
            )

    def _write_restart(self) -> None:
        if not self._runner.is_written:
            self._runner.write_restart()

    def _is_exempt_name(self, name: str) -> bool:
        return self._is_exempt(os.fsencode(os.path.abspath(name)))

    @contextlib.contextmanager
    def _pause_step(self) -> Iterator[None]:
        """The check's time does not count for --step-timeout."""
        self._link.words[IS_WAITING] = 1
        try:
            yield
        finally:
            self._link.words[IS_WAITING] = 0


def _measure_tree(root: Path) -> int:
    """Another rank or a child process may still be at work, so a file may vanish."""
    with contextlib.suppress(FileNotFoundError):
        return sum(status.st_size for status in list_tree(root).values())
    return 0


def _create_trial_error(reason: str, end_step: int | None) -> ProgramError:
    message = f"the model's restart is not exact, or cannot be checked: {reason}"
    if end_step is None:
        return InexactOutputError(
            f"{message}. The job has been restarted, so its output may be wrong. To accept it, "
            "resume with --ignore-divergence"
        )
    return ProgramError(f"{message}. {Check.RESTART.option} turns this check off")


def _create_error(paths: list[str], start: SavedBoundary, end_step: int | None) -> ProgramError:
    end = "the exit" if end_step is None else f"step {end_step}"
    trial = f"a trial restart at step {start.step}" if start.is_restart else "a run without one"
    message = (
        f"the model's restart is not exact: after {trial}, "
        f"{len(paths)} file(s) differ at {end}: "
        f"{', '.join(map(repr, paths[:MAX_LISTED_FILE_COUNT]))}. The restart files "
        "must hold the whole state and follow all output of their step, also that of threads and "
        "buffers, and a restart must keep earlier output"
    )
    if end_step is None:
        return InexactOutputError(
            f"{message}. The job has been restarted, so its output may be wrong. If the difference "
            "is harmless, resume with --ignore-divergence"
        )
    pattern = shlex.quote(create_name_pattern(paths[0]))
    return ProgramError(
        f"{message}. If a file may differ, as a log may, pass --ignore-file {pattern}; "
        f"{Check.RESTART.option} turns this check off"
    )
