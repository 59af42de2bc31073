"""Restarts a model in a copy of its files, while the job's own process waits at a boundary."""

import contextlib
import filecmp
import math
import os
import secrets
import shutil
import stat
import time
from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

from tideover.errors import ProgramError
from tideover.output.scanner import create_symbolic_link, list_tree, read_symbolic_link
from tideover.rank.compiled.directory_redirection import redirect_directory
from tideover.rank.compiled.inputs import InputState
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.log_comparison import has_equal_records
from tideover.rank.compiled.model_process import ModelFailure, ModelProcess
from tideover.rank.compiled.model_runner import ModelRunner
from tideover.rank.compiled.pickle_comparison import are_equal_pickles
from tideover.rank.compiled.run_directory import RunDirectory, get_trial_directory
from tideover.rank.compiled.settings import ModelSettings, get_shared_job_directory
from tideover.rank.compiled.write_evidence import WriteSampler
from tideover.rank.messages import RankSpecification


class ModelState(NamedTuple):
    """The files of one process. With a shared directory, only rank 0 has a `run_directory`."""

    run_directory: RunDirectory | None
    restart_directory: Path

    def list_differences(self, other: "ModelState") -> set[str]:
        """Return the files that differ, with the prefix "client/" for those of the client."""
        roots = (self.restart_directory, other.restart_directory)
        paths = {f"client/{path}" for path in _compare_trees(roots, ((), ()))}
        if (own := self.run_directory) and (others := other.run_directory):
            temporary_paths = (own.list_temporary_paths(), others.list_temporary_paths())
            paths |= _compare_trees((own.path, others.path), temporary_paths)
            paths -= others.copies.record.paths  # See `remove_outdated_files`.
            paths -= own.list_edited_inputs() ^ others.list_edited_inputs()
        return paths

    def list_logs(
        self, trial: "ModelState", paths: set[str], start_time: float, launch_time: float
    ) -> set[str]:
        """Return those of the differing `paths` for which `has_equal_records` is true."""
        if not ((own := self.run_directory) and (other := trial.run_directory)):
            return set()
        return {
            path
            for path in paths
            if has_equal_records(own.path / path, other.path / path, start_time, launch_time)
        }


class SavedBoundary:
    """A copy of the files of the boundary at which `runner` waits. All ranks create one.

    With `is_beginning` it stands for the start of the job instead, which has only the inputs.
    """

    def __init__(
        self,
        specification: RankSpecification,
        settings: ModelSettings,
        link: DriverLink,
        runner: ModelRunner,
        *,
        is_beginning: bool = False,
    ) -> None:
        self.step, self.creation_time = 0 if is_beginning else runner.step, time.time()
        self.run_seconds = 0.0 if is_beginning else runner.files.run_seconds
        self.is_restart = not is_beginning
        self._specification, self._settings = specification, settings
        self._link, self._runner = link, runner
        name = f"trial-{secrets.token_hex(8)}"
        self._local_root = self._run_root = get_trial_directory(specification) / name
        if parent := settings.shared_directory:
            self._run_root = get_shared_job_directory(parent, specification.job_id) / name
        self._has_run_directory = not (settings.shared_directory and specification.rank)
        self._trial_count = 0
        directory = runner.files.run_directory
        self._input_states: dict[str, InputState] = {}
        self._edited_inputs = set() if is_beginning else directory.list_edited_inputs()
        if is_beginning:
            (self._local_root / "client").mkdir(parents=True)
            if self._has_run_directory:
                (self._run_root / "run").mkdir(parents=True)
            return
        _copy_tree(runner.files.restart_directory, self._local_root / "client")
        self._input_states = directory.list_remaining_inputs()
        if self._has_run_directory:
            _copy_tree(directory.path, self._run_root / "run", directory.list_temporary_paths())

    def get_job_state(self) -> ModelState:
        """Return the files of the job's own process."""
        files = self._runner.files
        run_directory = files.run_directory if self._has_run_directory else None
        return ModelState(run_directory, files.restart_directory)

    def list_removed_paths(self) -> set[str]:
        """Return the files that the job's own process has since removed."""
        if not self._has_run_directory:
            return set()
        tree = list_tree(self._runner.files.run_directory.path)
        return list_tree(self._run_root / "run").keys() - tree.keys()

    def adopt_files(self, trial: ModelState, paths: set[str]) -> None:
        """Have later trials start with the versions of `paths` that `trial` has left."""
        if trial.run_directory:
            for path in paths:
                (target := self._run_root / "run" / path).unlink(missing_ok=True)
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(trial.run_directory.path / path, target)

    def run_trial(self, end_step: int | None, timeout_seconds: float) -> ModelState | str:
        """Run from the copy to the boundary of `end_step`, or to the exit. All ranks call this.

        Return the resulting files, or on all ranks the reason why some rank has none.
        """
        link, runner = self._link, self._runner
        self._trial_count += 1
        path = self._run_root / f"run-{self._trial_count}"
        state = ModelState(None, self._local_root / f"client-{self._trial_count}")
        _copy_tree(self._local_root / "client", state.restart_directory)
        sampler = None
        if self._has_run_directory:
            _copy_tree(self._run_root / "run", path)
            directory = RunDirectory(self._specification, self._settings, link, path)
            directory.input_states = dict(self._input_states) if self.is_restart else None
            directory.record_edited_inputs(self._edited_inputs)
            directory.prepare_launch(self.step if self.is_restart else None, runner.environment)
            sampler = runner.files.create_sampler(path) if self.is_restart else None
            state = state._replace(run_directory=directory)
        with contextlib.ExitStack() as stack:
            if self._has_run_directory:
                stack.enter_context(redirect_directory(runner.files.run_directory.path, path))
            failures = self._launch_trial(state, path, sampler, end_step, timeout_seconds)
        if state.run_directory and not failures:
            own = runner.files.run_directory
            own.copies.observe_trial(own.path, path, state.run_directory.copies)
        return failures.get("failure") or failures.get("timeout") or state

    def delete(self) -> None:
        """Delete the copy and the files of its trials."""
        for root in (self._local_root, self._run_root):
            shutil.rmtree(root, ignore_errors=True)

    def _launch_trial(
        self,
        state: ModelState,
        path: Path,
        sampler: WriteSampler | None,
        end_step: int | None,
        timeout_seconds: float,
    ) -> dict[str, str]:
        """Return the failures of all ranks."""
        link, runner = self._link, self._runner
        link.relaunch_count += 1
        is_sender = self._settings.shared_directory and self._has_run_directory
        entries = link.pass_fence("trial-start", {"path": str(path)} if is_sender else {})
        if self._settings.shared_directory:
            path = self._run_root.parent.joinpath(*Path(entries["path"]).parts[-2:])
        restart_directory = state.restart_directory if self.is_restart else None
        model = runner.start_model(path, restart_directory, is_trial=True)
        try:
            link.deadline = time.monotonic() + timeout_seconds
            failures = {}
            try:
                model.wait_for_mpi_init()
                if self._settings.is_script:
                    runner.files.run_directory.synchronize("init")
                if state.run_directory:
                    state.run_directory.finish_launch()
                if sampler and model.wait_for_boundary():
                    sampler.sample_startup()
                self._run_model(model, end_step, state.restart_directory)
            except ModelFailure as failure:
                failures["failure"] = f"rank {self._specification.rank} {failure}"
            except TimeoutError:
                failures["timeout"] = f"it has not ended within {timeout_seconds:.0f} s"
            link.deadline = math.inf
            failures = link.pass_fence("trial-end", failures)
        finally:
            link.deadline = math.inf
            model.kill()
        link.relaunch_count += 1
        return failures

    def _run_model(self, model: ModelProcess, end_step: int | None, directory: Path) -> None:
        has_markers = self._settings.restart_marker is not None
        while (boundary := model.wait_for_boundary()) is not None:
            if self.is_restart and boundary.step < self.step + has_markers:
                raise ProgramError(
                    f"in a trial restart at step {self.step} the model reported step "
                    f"{boundary.step} next, but it must continue from the restart files"
                    + "; check that --restart-hook points it at them"
                    * has_markers
                )
            # A model may choose its steps by the clock, or end when another program tells it to.
            last_step = self._runner.step
            if boundary.step > last_step or (boundary.is_final and boundary.step < last_step):
                raise ModelFailure(f"reached step {boundary.step} instead of {last_step}")
            # A model may also flush or write its output then.
            is_written = boundary.step > self.step and boundary.step in self._runner.written_steps
            if is_written or boundary.step == last_step:
                shutil.rmtree(directory)
                directory.mkdir()
                model.write_restart(directory)
            if boundary.step == end_step:
                break
            model.release()
        else:
            if end_step is not None or not model.has_succeeded:
                raise ModelFailure(model.describe_end())
        model.wait_for_child_writes()


def _copy_tree(source: Path, target: Path, excluded_paths: Container[str] = ()) -> None:
    """As in a restore, links into `source` lead into `target`, and hard links are kept."""
    target.mkdir(parents=True)
    first_paths: dict[int, str] = {}  # By inode.
    for path, status in sorted(list_tree(source).items()):
        if path in excluded_paths:
            continue
        if stat.S_ISDIR(status.st_mode):
            (target / path).mkdir()
            (target / path).chmod(stat.S_IMODE(status.st_mode) | stat.S_IRWXU)
        elif stat.S_ISLNK(status.st_mode):
            create_symbolic_link(target, read_symbolic_link(source, path))
        elif first_paths.setdefault(status.st_ino, path) != path:
            os.link(target / first_paths[status.st_ino], target / path)
        elif stat.S_ISREG(status.st_mode):
            shutil.copy2(source / path, target / path)


def _compare_trees(
    roots: tuple[Path, Path], temporary_paths: tuple[Container[str], Container[str]]
) -> set[str]:
    paths = {
        path
        for root, skipped_paths in zip(roots, temporary_paths, strict=True)
        for path, status in list_tree(root).items()
        if stat.S_ISREG(status.st_mode) and path not in skipped_paths
    }
    filecmp.clear_cache()
    _, different_paths, missing_paths = filecmp.cmpfiles(*roots, paths, shallow=False)
    return {
        path
        for path in (*different_paths, *missing_paths)
        if not are_equal_pickles(roots[0] / path, roots[1] / path)
    }
