"""A compiled rank's state, which is its files: checks them, saves them and restores them."""

import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.output.directory import OutputSnapshot
from tideover.output.manifest import OutputSection
from tideover.output.scanner import list_tree
from tideover.rank.compiled.file_tails import FileTail
from tideover.rank.compiled.hard_links import find_hard_links
from tideover.rank.compiled.history_files import HistoryMonitor
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.memory_directory import mount_memory_directory
from tideover.rank.compiled.model_process import ModelProcess
from tideover.rank.compiled.model_variables import VariableRecord
from tideover.rank.compiled.open_files import check_open_files
from tideover.rank.compiled.outside_directory import OutsideDirectory
from tideover.rank.compiled.restart_files import (
    Location,
    PendingCheck,
    RestartIndex,
    RestartSection,
    describe_files,
    extract_files,
)
from tideover.rank.compiled.run_directory import RunDirectory, get_trial_directory
from tideover.rank.compiled.settings import ModelSettings, get_shared_job_directory
from tideover.rank.compiled.shared_run_directory import SharedRunDirectory
from tideover.rank.compiled.write_evidence import WriteSampler, create_name_pattern
from tideover.rank.files.scope import FileScope
from tideover.rank.loading import restore_output
from tideover.rank.messages import RankSpecification
from tideover.rank.piece import PieceReader


class ModelFiles:
    """The run directory, and the directory to which the client writes its restart files.

    Attributes:
        exit_tails: The files that a launch at the last step has written, with their earlier tails.
    """

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        directory_type = SharedRunDirectory if settings.shared_directory else RunDirectory
        self.run_directory = directory_type(specification, settings, link)
        self.restart_directory = Path(specification.restart_directory)
        self.restart_directory.mkdir(parents=True)
        if settings.may_mount:
            self.restart_directory = mount_memory_directory(self.restart_directory)
        self._specification = specification
        self._settings = settings
        self._link = link
        self._history = self._create_history_monitor(())
        self._outside_directory = OutsideDirectory(self.list_directories())
        self.restart_check: PendingCheck = "early"
        self.run_seconds = 0.0
        self.variables: VariableRecord | None = None
        self.exit_tails: dict[str, FileTail | None] = {}
        self.sampler = self.create_sampler(link.output.path)

    @property
    def returned_paths(self) -> set[str]:
        """Those of the `EvidenceRecord`."""
        return self._history.evidence.returned_paths

    @property
    def has_trials(self) -> bool:
        """That of the `HistoryMonitor`."""
        return self._history.has_trials

    def create_sampler(self, root: Path) -> WriteSampler:
        """Call before a process starts in `root`."""
        return WriteSampler(root, self._history.evidence, self._history.transient_paths)

    def list_ambiguous_paths(self) -> set[str]:
        """Return the files that a restart may have destroyed."""
        return self._history.list_ambiguous_paths()

    def list_directories(self) -> list[str]:
        """Return the directories whose files the driver saves."""
        specification = self._specification
        directories = [specification.output_directory, specification.restart_directory]
        directories.append(str(get_trial_directory(specification)))
        if parent := self._settings.shared_directory:
            directories.append(str(get_shared_job_directory(parent, specification.job_id)))
        return directories

    def has_restart_files(self, step: int) -> bool:
        """Return whether this rank can see any restart file of `step`."""
        return bool(
            self._settings.shared_directory
            or any(self.restart_directory.iterdir())
            or self.run_directory.list_restart_paths(step)
        )

    def record_deletions(self) -> None:
        """Call when a model waits in `MPI_Init`."""
        self._history.record_deletions(self._link.output.path)

    def check_outside_directory(self, pid: int) -> None:
        """Call when the process `pid` waits in `MPI_Init`."""
        scope = FileScope([], []).exclude([], [], self._specification.ignored_files)
        is_fatal = Check.LOST_OUTPUT not in self._specification.ignored_checks
        for path in self._outside_directory.begin_launch(pid):
            if is_fatal and not scope.is_exempt(path):
                raise ProgramError(
                    f"the model runs outside its working directory, and {os.fsdecode(path)!r} from "
                    "before the restart is missing. Do not change the directory in a wrapper "
                    f"script. If the loss is harmless, resume with {Check.LOST_OUTPUT.option}"
                )

    def check_restart(self, model: ModelProcess | None) -> None:
        """Call at a launch's first boundary, or at its exit if there was none."""
        paths = () if model else self.sampler.sample_startup()
        self.exit_tails = {path: self._history.tails.get(path) for path in paths}
        self._history.check_restart(self._link.output.path, self._list_open_paths(model))

    def observe_boundary(self, step: int, *, is_restart: bool) -> None:
        """Call at each boundary. `is_restart`: it is the first of a launch from restart files."""
        if self._settings.restart_marker:
            self.run_directory.observe_marker(step)
        if is_restart:
            self.sampler.sample_startup()
        elif self._settings.restart_marker or self.sampler.is_due:
            self.sampler.sample_steps(is_flushed=bool(self._settings.restart_marker))

    def check_open_files(self, model: ModelProcess, step: int) -> None:
        """Refuse an open file whose data may be in a buffer that the driver cannot examine."""
        for root in (model.directory, self.restart_directory):
            check_open_files(model, root, self._settings, step, self._specification.rank)

    def record_history(self, model: ModelProcess | None, step: int) -> None:
        """Note how the output files have changed, and refuse a loss of their records."""
        self._history.record_tails(
            self._link.output.path,
            self._list_open_paths(model),
            self.run_directory.list_unpublished_paths(step),
        )

    def write_restart(self, model: ModelProcess | None, step: int) -> None:
        """Return when the files of all ranks that share a directory are those of `step`."""
        # Deleted only now: a virtual machine returns idle pages to its host, and refaults slowly.
        self.clear_restart_directory()
        if model is not None:
            self.sampler.sample_steps()
            model.write_restart(self.restart_directory)
            if not self._settings.restart_marker:
                self.sampler.sample_checkpoint()
            model.wait_for_child_writes()
            self._outside_directory.update_record()
            if not self._settings.restart_marker:
                self.check_open_files(model, step)
        for directory in self._get_roots().values():
            # Many models ignore write errors.
            if not shutil.disk_usage(directory).free:
                raise ProgramError(
                    f"the file system of {directory} is full, so files there may be incomplete; "
                    "see --restart-directory and --work-directory"
                )
        self.run_directory.synchronize(f"written-{step}")
        self.record_history(model, step)

    def record_last_step(self) -> None:
        """Call after `write_restart` at the job's last step."""
        self._history.evidence.last_step_paths = self.sampler.list_recent_paths()

    def create_sections(
        self, step: int, *, is_beginning: bool, is_final: bool, startup_searches: tuple[bytes, ...]
    ) -> tuple[OutputSnapshot, RestartSection]:
        """Return the output section and the state section of a piece."""
        root = self.restart_directory
        run_files, output = self.run_directory.snapshot(step, is_beginning)
        if not is_final:
            self.run_directory.confirm_removed_inputs()
        tree = list_tree(root)
        files = (*describe_files("restart", root, tree, find_hard_links(tree)), *run_files)
        tails = tuple(self._history.tails.values())
        inputs = self.run_directory.input_states
        index = RestartIndex(
            is_beginning,
            is_final,
            files,
            tails,
            startup_searches,
            inputs,
            self.restart_check,
            self.run_directory.copies.record,
            tuple(sorted(self._history.transient_paths)),
            self._history.evidence,
            self.run_seconds,
            self.variables,
            tuple(sorted(self.run_directory.list_edited_inputs())),
            self.run_directory.launch_paths,
            self._outside_directory.record,
            dict(self.run_directory.removed_inputs),
        )
        return output, RestartSection(index, self._get_roots())

    def restore_output(self, piece: PieceReader) -> None:
        """Raise `CorruptDataError` if output data of `piece` has no valid copy."""
        self.run_directory.prepare_restore()
        restore_output(self._specification, self._link, OutputSection(piece.output))

    def restore_restart_files(self, piece: PieceReader) -> RestartIndex:
        """Call after `clear_restart_directory` and `restore_output`."""
        index = extract_files(piece.state, self._get_roots())
        self._history = self._create_history_monitor(index.tails)
        self._history.transient_paths.update(index.transient_paths)
        # The job that `--restart-from` extends had other inputs.
        is_import = 0 < piece.header.step == self._specification.imported_step
        self.run_directory.input_states = None if is_import else index.inputs
        self.run_directory.removed_inputs = index.removed_inputs
        if is_import:
            restart_paths = self.run_directory.list_restart_paths(piece.header.step)
            for path in set(index.edited_inputs) - restart_paths:
                self.run_directory.discard_edited_input(path)
        self.run_directory.record_edited_inputs(index.edited_inputs)
        self.run_directory.launch_paths = index.launch_paths
        self._outside_directory.record = index.outside_directory
        self.run_directory.copies.record = index.copies
        self.restart_check = "early" if is_import else index.restart_check
        self.run_seconds = index.run_seconds
        self.variables = None if is_import else index.variables
        self._history.evidence = index.evidence
        if is_import:
            self._exempt_source_files(is_final=index.is_final)
        return index

    def record_exit(self, step: int) -> None:
        """Return when the models of all ranks that share the directory have exited."""
        self.run_directory.synchronize("exit")
        self.sampler.sample_steps()
        self.record_history(None, step)

    def clear_restart_directory(self) -> None:
        """Delete the client's files."""
        shutil.rmtree(self.restart_directory)
        self.restart_directory.mkdir()

    def _exempt_source_files(self, *, is_final: bool) -> None:
        """The extended run may replace or remove what the source wrote at its last step."""
        evidence, paths = self._history.evidence, set(self._history.tails)
        # In a shared directory, a sample can include files of another rank's next step.
        is_unordered = is_final and self._settings.shared_directory is not None
        if evidence.is_complete and not is_unordered:  # Otherwise any file may be from that step.
            # A finished source has checked its ambiguous files after this checkpoint.
            paths &= evidence.last_step_paths | self.list_ambiguous_paths() if is_final else set()
        evidence.is_complete, evidence.last_step_paths = True, set()
        evidence.rewritten_paths.update(paths)
        evidence.harmless_patterns.update(map(create_name_pattern, paths))

    def _list_open_paths(self, model: ModelProcess | None) -> list[Path]:
        return model.list_writable_files([self._link.output.path]) if model else []

    def _create_history_monitor(self, tails: Sequence[FileTail]) -> HistoryMonitor:
        return HistoryMonitor(
            tails,
            is_shared=self._settings.shared_directory is not None,
            is_fatal=Check.LOST_OUTPUT not in self._specification.ignored_checks,
            has_trials=Check.RESTART not in self._specification.ignored_checks,
        )

    def _get_roots(self) -> dict[Location, Path]:
        return {"restart": self.restart_directory, "run": self._link.output.path}
