"""Runs a rank's model from one step boundary to the next, and launches it when necessary."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.rank import messages
from tideover.rank.compiled.client_model import ClientModel
from tideover.rank.compiled.environment import create_model_environment
from tideover.rank.compiled.inputs import report_read
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.marker_model import MarkerModel
from tideover.rank.compiled.model_files import ModelFiles
from tideover.rank.compiled.model_process import Boundary, Launch, ModelFailure, ModelProcess
from tideover.rank.compiled.model_searches import ModelSearches
from tideover.rank.compiled.model_variables import ModelVariables
from tideover.rank.compiled.settings import OUTPUT_DIRECTORY_NOTE, ModelSettings
from tideover.rank.compiled.start_hints import StartHints
from tideover.rank.compiled.step_timer import StepTimer
from tideover.rank.files.record import FileRecord, WriteRecord
from tideover.rank.files.watch import FileWatch
from tideover.rank.piece import PieceLabel, PieceReader, PieceWriter
from tideover.rank.shared_words import (
    STEP,
)
from tideover.rank.standard_output import StepMarker
from tideover.rank.verification import DIRECTORY_VARIABLE
from tideover.removal_guard import RemovalGuard


class ExitFailure(ModelFailure):
    """The model has failed after its last step, when the other ranks may have exited."""


class ModelRunner:
    """The model is at the boundary of `step`, or on its way to the next one.

    Attributes:
        is_beginning: The model has completed no step, and starts without restart files.
        is_final: No step follows.
        is_cut_short: `tideover verify` ends the model at this boundary.
        is_written: The restart files of `step` exist.
        is_restarted: The latest launch, at the monotonic `launch_time`, began with restart files.
        written_steps: Those at which that launch has written restart files.
    """

    def __init__(
        self,
        specification: messages.RankSpecification,
        command: Sequence[str],
        settings: ModelSettings,
        link: DriverLink,
        marker: StepMarker,
        watch: FileWatch,
    ) -> None:
        self.step = 0
        self.is_beginning, self.is_final, self.is_written = True, False, True
        self.is_cut_short = self.is_restarted = False
        self.launch_time = 0.0
        self.written_steps: set[int] = set()
        self._boundary_count = 0
        self._has_late_effects = False
        self._specification = specification
        self._command = command
        self._settings = settings
        self._link = link
        self._words = link.words
        self._marker = marker
        self.files = ModelFiles(specification, settings, link)
        self._hints = StartHints(specification, settings, link)
        self.environment = create_model_environment(
            specification.is_loopback, settings.signal_library
        )
        self._variables = ModelVariables(specification, [*command, *settings.restart_hook])
        self._timer = StepTimer(link, specification.rank, has_markers=bool(settings.restart_marker))
        self._model: ModelProcess | None = None
        # Started first: under the watch, its system calls would fail once the node is killed.
        self._removal_guard = RemovalGuard()
        self._watch = watch
        has_other_directories = specification.rank_count > 1 and not settings.shared_directory
        self._searches = ModelSearches(
            link, watch, self.files.run_directory, is_enabled=has_other_directories
        )
        watch.start(
            b"",
            may_filter=Check.FILES not in specification.ignored_checks,
            run_directories=self.files.list_directories(),
            tracks_listings=has_other_directories,
            refuses_outside_writes=DIRECTORY_VARIABLE in os.environ,
        )
        watch.end_step(0)  # A model has no set-up that a second process repeats beside it.

    @property
    def mpi_pid(self) -> int | None:
        """The model's process, once it has called `MPI_Init`."""
        return self._model.mpi_pid if self._model else None

    @property
    def boundary_count(self) -> int:
        """The boundaries of the latest launch, or 0 if the next step needs another launch."""
        is_stale = self._model is not None and self._model.world_id != self._link.world_id
        return 0 if is_stale else self._boundary_count

    @property
    def has_outside_writes(self) -> bool:
        """Whether the file monitor knows of an effect that a trial restart would repeat."""
        record = self._read_write_record()
        return bool(record.setup_paths or record.step_files or self._has_late_effects)

    @property
    def has_restart_files(self) -> bool:
        """Whether this rank has saved any restart file of `step`."""
        return self.files.has_restart_files(self.step)

    def advance(self) -> None:
        """Run the model to its next boundary."""
        self._timer.start()
        step, model = self.step, self._release_or_launch()
        is_first = not model.has_reached_boundary
        with self._measure_run_time():
            while (boundary := model.wait_for_boundary()) == (step, False) and self._may_repeat():
                model.release()
        if boundary is None:
            raise self._explain_early_end(model)
        self._watch.end_step(max(boundary.step, 0))
        self._check_step(boundary, is_first)
        if is_first:
            self._watch.end_launch()
            if self.is_beginning:
                self._searches.end_startup()
            else:
                self._searches.report_pending(step, boundary.step, includes_startup=True)
            self._hints.reach_first_boundary()
            self.files.check_restart(model)
        if self._settings.restart_marker:
            self.files.check_open_files(model, boundary.step)
        self.files.observe_boundary(boundary.step, is_restart=is_first and not self.is_beginning)
        if not boundary.is_final:
            self.files.sampler.clear_recent_paths()
        if self.is_beginning and not self._settings.shared_directory:
            # The first checkpoint then already shows which files grow.
            self.files.record_history(model, boundary.step)
        self._marker.end_step(step)
        self._words[STEP] = self.step = boundary.step
        self.is_beginning, self.is_final, self.is_written = False, boundary.is_final, False
        self._boundary_count += 1
        self._timer.stop(step, self.step, is_launch=is_first, is_final=self.is_final)

    def finish(self, handle_exit: Callable[[], None]) -> None:
        """Let the model run from its last boundary to its exit, and then call `handle_exit`."""
        self._watch.finish_steps()
        if self.is_cut_short:
            self.kill_model()
            self.files.record_exit(self.step)
            self.files.run_directory.finish(self.step)
            return
        model = self._release_or_launch()
        is_launched = not model.has_reached_boundary
        with self._measure_run_time():
            while (boundary := model.wait_for_boundary()) and boundary.step == self.step:
                model.release()
        if boundary:
            raise ProgramError(
                f"the model reported step {boundary.step} after its last step"
                + "; resume with the step of its last marker as --final-step"
                * bool(self._settings.restart_marker)
            )
        if not model.has_succeeded:
            raise ExitFailure(f"{model.describe_end()} on its way from the last step to its exit")
        if model.has_skipped_finalize and Check.FINALIZE not in self._specification.ignored_checks:
            raise ExitFailure(
                "exited with code 0 without MPI_Finalize, or through _exit, so its last output "
                f"may be missing. If it is complete, resume with {Check.FINALIZE.option}"
            )
        model.wait_for_child_writes()
        self.kill_model()
        self._watch.raise_violation()
        if is_launched:
            self.files.check_restart(None)
        self._searches.report_pending(self.step, includes_startup=is_launched)
        self.files.record_exit(self.step)
        self._has_late_effects = self._read_write_record().has_late_effects
        handle_exit()
        self.files.run_directory.finish(self.step)

    def write_restart(self) -> None:
        """Have the model write the restart files of its boundary."""
        with self._measure_run_time():
            self.files.write_restart(self._model, self.step)
        if self.is_final:
            self.files.record_last_step()
        self._watch.raise_refusal()
        self.is_written = True
        self.written_steps.add(self.step)

    def end_launch(self) -> None:
        """Make the model continue in a new process. All ranks call this after `write_restart`."""
        self.check_model_waits()
        self.kill_model()
        self._link.relaunch_count += 1
        self._boundary_count = 0

    def create_piece(self, checkpoint_id: str) -> PieceWriter:
        """Describe the files and the unfinished line."""
        specification = self._specification
        output, state = self.files.create_sections(
            self.step,
            is_beginning=self.is_beginning,
            is_final=self.is_final,
            startup_searches=self._searches.startup_patterns,
        )
        self._searches.report_pending(self.step)
        return PieceWriter(
            PieceLabel(specification.job_id, checkpoint_id, specification.rank),
            self.step,
            output,
            state,
            self._marker.partial_line,
            files=self._watch.save(),
            searches=tuple(self._searches.patterns),
        )

    def discard(self) -> None:
        """End the model and forget its boundary, before a load."""
        self.is_final, self.is_written, self._boundary_count = False, True, 0
        self.kill_model()
        self._marker.abort_step(self.step)
        self.files.clear_restart_directory()

    def restore_output(self, piece: PieceReader) -> None:
        """Raise `CorruptDataError` if output data of `piece` has no valid copy."""
        self.files.restore_output(piece)

    def restore_state(self, piece: PieceReader) -> None:
        """Call after `restore_output`."""
        index = self.files.restore_restart_files(piece)
        # The last step of the job that `--restart-from` extends is not this job's last.
        is_import = 0 < piece.header.step == self._specification.imported_step
        self.is_beginning, self.is_final = index.is_beginning, index.is_final and not is_import
        self._words[STEP] = self.step = piece.header.step
        # A resume may have corrected --final-step.
        self.is_final |= self.step == self._settings.final_step and not (
            self.is_beginning or is_import
        )
        self._watch.restore(piece.header.files, self.step + 1)
        self._marker.restore_partial_line(piece.header.partial_line)
        self._searches.discard_pending()
        self._searches.startup_patterns = index.startup_searches
        for pattern in piece.header.searches:
            self._searches.add_pattern(pattern)

    def describe_error(self, text: str) -> str:
        """Prefix `text` with the rank and its step."""
        location = "before its first step" if self.is_beginning else f"after step {self.step}"
        return f"rank {self._specification.rank} failed {location}: {text}"

    def describe_refusal(self) -> str | None:
        """Describe a forbidden use of a file, which is the cause of any later failure."""
        try:
            self._watch.raise_refusal()
        except ProgramError as error:
            return f"{error}. {OUTPUT_DIRECTORY_NOTE}"
        return None

    def check_model_waits(self) -> None:
        """Raise `ModelFailure` unless the files are certainly those of the boundary."""
        if self._model is not None:
            self._model.check_still_waiting()

    def handle_stop_signal(self, signal_number: int) -> None:
        """Call in the driver's handler of a signal that all processes of the node may have got."""
        if self._model is not None:
            self._model.handle_stop_signal(signal_number)

    def kill_model(self) -> None:
        """End the model's process, if there is one."""
        self._hints.cancel()
        if self._model is not None:
            self._model.kill()
            self._model = None

    def start_model(
        self, directory: Path, restart_directory: Path | None, *, is_trial: bool
    ) -> ModelProcess:
        """Start a process in `directory`. `restart_directory` is None at the job's beginning."""
        launch = Launch(
            self._specification,
            self._link,
            self._command,
            directory,
            self.environment,
            self._removal_guard,
            is_trial,
        )
        if self._settings.restart_marker:
            return MarkerModel(launch, self._settings)
        return ClientModel(launch, restart_directory, self._searches.add_client_pattern)

    @contextlib.contextmanager
    def _measure_run_time(self) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.files.run_seconds += time.monotonic() - start_time

    def _read_write_record(self) -> WriteRecord:
        return msgspec.msgpack.decode(self._watch.save(), type=FileRecord).writes

    def _may_repeat(self) -> bool:
        """A marker of the restored step could also come from a model that started over."""
        return self.is_beginning or self._settings.restart_marker is None

    def _check_step(self, boundary: Boundary, is_first: bool) -> None:
        if boundary.step > self.step or (boundary.step == self.step and self._may_repeat()):
            return
        advice = "steps must increase from 0 or more"
        if is_first and not self.is_beginning:
            advice = "it must continue from the restart files"
            if self._settings.restart_marker:
                advice += "; check that --restart-hook points it at them"
            advice += self._hints.describe_missing_files()
        raise ProgramError(f"the model reported step {boundary.step} next, but {advice}")

    def _explain_early_end(self, model: ModelProcess) -> Exception:
        if not model.has_succeeded:
            hint = " (of your files, its working directory has only those given as --input)"
            return ModelFailure(
                model.describe_end()
                + (hint if self.is_beginning else self._hints.describe_missing_files())
            )
        if self._settings.restart_marker:
            expected = f"a restart marker for --final-step {self._settings.final_step}"
        else:
            expected = "a call of tideover_begin_checkpoint with is_last"
        text = f"exited with code 0 without {expected}, so the job is not finished"
        if self.is_beginning and self._settings.restart_marker:
            return ProgramError(f"the model {text}; no line of this rank matched --restart-marker")
        if self.is_beginning:
            return ProgramError(
                f"the model {text}; without the client it needs --restart-marker. For process "
                "images, give --exec the MPI executable itself, and no option about restart files"
            )
        if self.step == self._specification.imported_step:
            text += f"; its last step must follow step {self.step}, where --restart-from begins"
        return ModelFailure(text + self._hints.describe_missing_files())

    def _check_imported_step(self) -> None:
        imported_step, final_step = self._specification.imported_step, self._settings.final_step
        if self.step < imported_step:
            raise ProgramError(
                f"the checkpoint of step {imported_step} from --restart-from has no valid copy "
                "left; add --fresh to import it again"
            )
        if final_step is not None and final_step <= imported_step:
            raise ProgramError(
                f"--final-step is {final_step}, but --restart-from begins at step {imported_step}; "
                "it includes the steps of the source job"
            )

    def _release_or_launch(self) -> ModelProcess:
        link, model = self._link, self._model
        link.pass_step(self.step)
        if model is not None and model.world_id == link.world_id:
            if self.is_written:
                self.files.run_directory.synchronize(f"captured-{self.step}")
            model.release()
            return model
        if model is not None:
            self.kill_model()
            model.check_still_waiting()
        if not self.is_written:
            raise ModelFailure("has no restart files at the step where the ranks have moved")
        self._check_imported_step()
        step = None if self.is_beginning else self.step
        if step is None or self.files.variables is None:
            self.files.variables = self._variables.create_record(link)
        self._variables.check_record(self.files.variables)
        report_read(self._command[0])
        directory = self.files.run_directory.prepare_launch(step, self.environment)
        self.files.sampler = self.files.create_sampler(link.output.path)
        self._searches.discard_pending()
        self._watch.begin_launch(self.files.run_directory.list_earlier_directories())
        self.is_restarted, self._boundary_count = step is not None, 0
        self.launch_time = time.monotonic()
        self.written_steps.clear()
        self._hints.start_launch(
            lacks_files=not (step is None or self.files.has_restart_files(step))
        )
        restart_directory = None if step is None else self.files.restart_directory
        self._model = self.start_model(directory, restart_directory, is_trial=False)
        if self._model.wait_for_mpi_init():
            self.files.record_deletions()
            self.files.check_outside_directory(self._model.pid)
        self.files.run_directory.finish_launch()
        return self._model
