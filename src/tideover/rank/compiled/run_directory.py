"""The model's working directory, and which of its files are input, restart state and output."""

import contextlib
import os
import shlex
import stat
import subprocess
from collections.abc import Collection, Iterator
from pathlib import Path

from tideover.errors import ProgramError
from tideover.output.directory import OutputSnapshot
from tideover.output.scanner import list_tree
from tideover.rank.compiled.directory_redirection import replace_reference
from tideover.rank.compiled.hard_links import find_hard_links
from tideover.rank.compiled.inputs import (
    InputState,
    InputSupply,
    get_signature,
    record_hard_links,
    remove_inputs,
    report_read,
)
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.patterns import fill_placeholders, match_paths
from tideover.rank.compiled.restart_copies import RestartCopies
from tideover.rank.compiled.restart_files import RestartFile, describe_files
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.files.scope import FileScope
from tideover.rank.messages import RankSpecification
from tideover.rank.stop_signals import ignore_stop_signals


def get_trial_directory(specification: RankSpecification) -> Path:
    """Return the node-local parent of a rank's trial restarts and other copies."""
    return Path(specification.output_directory).with_name(f"trials-{specification.rank}")


class RunDirectory:
    """A rank's own run directory, which is its output directory.

    The inputs and the files that the hook creates are *temporary*: they are neither
    saved nor published, unless the model changes them. One that a wrapper script has *edited* is
    saved, but not published.

    Attributes:
        input_states: The inputs that the model has not removed; None before the first launch.
        removed_inputs: `InputSupply.compute_digest` of those that `confirm_removed_inputs` has
            found removed, also in an imported job.
        launch_paths: The directory's paths at the job's launches. The latest one is last.
    """

    def __init__(
        self,
        specification: RankSpecification,
        settings: ModelSettings,
        link: DriverLink,
        path: Path | None = None,
    ) -> None:
        self._rank = specification.rank
        self._settings = settings
        self._link, self._path = link, path
        self._local_path = os.fsencode(specification.output_directory)
        self._temporary_signatures: dict[str, tuple[int, ...]] = {}
        self._edited_signatures: dict[str, tuple[int, ...]] = {}
        self._discarded_edits: set[str] = set()
        self._is_exempt = FileScope([], []).exclude([], [], specification.ignored_files).is_exempt
        self._linked_inputs: set[Path] = set()
        self._supply = InputSupply(settings.input_files, specification)
        parent = get_trial_directory(specification)
        self.copies = RestartCopies(parent / (f"{path.name}-copies" if path else "copies"))
        self._present_names: set[str] = set()
        self.input_states: dict[str, InputState] | None = None
        self.removed_inputs: dict[str, str] = {}
        self._pending_removals: dict[str, InputState] = {}
        self.launch_paths: tuple[bytes, ...] = ()

    @property
    def path(self) -> Path:
        """The output directory, unless this is a trial's directory."""
        return self._path or self._link.output.path

    def prepare_launch(self, restart_step: int | None, environment: dict[str, str]) -> Path:
        """Add the inputs and run the hook. Return the model's working directory."""
        root = self.path
        self._record_removed_inputs()
        if self._temporary_signatures:  # Otherwise the inputs' hard links are those of a piece.
            self.input_states = self.list_remaining_inputs()
        self._remove_temporary_files()
        edited_paths = self.list_edited_inputs()
        former_root = self.launch_paths[-1] if self.launch_paths else bytes(root)
        for path in edited_paths:
            if (real_root := os.path.realpath(former_root)) != former_root:  # As from `pwd -P`.
                replace_reference(root / path, real_root, os.path.realpath(bytes(root)))
            replace_reference(root / path, former_root, bytes(root))
        earlier_paths = (path for path in self.launch_paths if path != bytes(root))
        self.launch_paths = (*earlier_paths, bytes(root))
        self.record_edited_inputs(edited_paths)
        saved_tree = list_tree(root)
        if restart_step is not None and (self._settings.restart_hook or self._settings.is_script):
            self._copy_restart_files(restart_step)
        self._add_inputs(saved_tree.keys(), restart_step or 0)
        if restart_step is not None and self._settings.restart_hook:
            self._run_hook(restart_step, environment)
        self._record_present_inputs()
        self._temporary_signatures = {
            path: get_signature(status)
            for path, status in list_tree(root).items()
            if (path not in saved_tree or stat.S_ISDIR(saved_tree[path].st_mode))
            and not stat.S_ISDIR(status.st_mode)
        }
        return root

    def finish_launch(self) -> None:
        """Call in `MPI_Init`. An input that the hook or a wrapper removes is in the next launch."""
        if self._settings.is_script:
            self.synchronize("init")
            edited_paths = {
                path
                for path, item in self._iterate_signatures(self._temporary_signatures)
                if item != self._temporary_signatures[path]
            }
            self.record_edited_inputs(edited_paths | self._edited_signatures.keys())
            if paths := self._discarded_edits & self._temporary_signatures.keys() - edited_paths:
                raise ProgramError(
                    f"the wrapper script edited {min(paths)!r} in the job of --restart-from, and "
                    "has not edited this job's new copy. If the input is right as it is, pass "
                    f"--ignore-file {shlex.quote(min(paths))}"
                )
            self._discarded_edits.clear()
        self._record_present_inputs()
        self.copies.put_back_files(self.path)

    def list_earlier_directories(self) -> list[bytes]:
        """Return the paths of earlier launches that do not lead to the directory any more."""
        current_paths = (*self.launch_paths[-1:], self._local_path)
        return [path for path in self.launch_paths if path not in current_paths]

    def discard_edited_input(self, path: str) -> None:
        """Have the next launch get a new copy, which the wrapper script must edit again."""
        (self.path / path).unlink()
        if not self._is_exempt(os.fsencode(os.path.abspath(path))):
            self._discarded_edits.add(path)

    def record_edited_inputs(self, paths: Collection[str]) -> None:
        """Treat the regular files among `paths` as edited, until they change again."""
        self._edited_signatures = dict(self._iterate_signatures(paths))

    def list_edited_inputs(self) -> set[str]:
        """Return the edited inputs that the model has not changed."""
        signatures = self._edited_signatures
        return {
            path for path, item in self._iterate_signatures(signatures) if item == signatures[path]
        }

    def observe_marker(self, step: int) -> None:
        """Call at each marker."""
        if self._settings.restart_hook or self._settings.is_script:
            with contextlib.suppress(FileNotFoundError):  # Another process has removed a file.
                self.copies.observe_marker(self.path, step, self.list_restart_paths(step))

    def prepare_restore(self) -> None:
        """Call after the model's process has ended, and before the files are restored."""
        self._temporary_signatures.clear()
        self._present_names.clear()
        self._pending_removals.clear()

    def confirm_removed_inputs(self) -> None:
        """Call after `snapshot`, except at the last step, whose removals a longer run may omit."""
        for name, state in self._pending_removals.items():
            if digest := self._supply.compute_digest(name, state):
                self.removed_inputs[name] = digest
        self._pending_removals.clear()

    def synchronize(self, key: str) -> None:
        """Wait for the other ranks that use the directory."""

    def snapshot(self, step: int, is_beginning: bool) -> tuple[list[RestartFile], OutputSnapshot]:
        """Divide the files into restart state, which includes symbolic links, and output."""
        output = self._link.output
        tree = list_tree(output.path)
        self._record_removed_inputs()
        for input_path in self._linked_inputs:
            report_read(input_path)
        temporary_paths = set(self._iterate_temporary_paths(tree))
        matching_paths = self._match_restart_paths(tree, step)
        if self._settings.restart_patterns and not (matching_paths or is_beginning or self._rank):
            raise ProgramError(
                f"no file matches --restart-files {self._settings.restart_patterns[0]!r} at step "
                f"{step}; the run directory has {', '.join(sorted(tree)[:8]) or 'no file'}"
            )
        matching_paths |= self.list_edited_inputs()
        restart_tree = {
            path: status
            for path, status in tree.items()
            if path not in temporary_paths
            and (path in matching_paths or stat.S_ISLNK(status.st_mode))
        }
        hard_links = find_hard_links(tree, temporary_paths, restart_tree)
        if self.input_states:
            self.input_states = record_hard_links(self.input_states, hard_links)
        files = list(describe_files("run", output.path, restart_tree, hard_links))
        return files, output.snapshot(temporary_paths | restart_tree.keys())

    def list_restart_paths(self, step: int) -> set[str]:
        """Return the files that `--restart-files` matches, except temporary ones."""
        tree = list_tree(self.path)
        return self._match_restart_paths(tree, step).difference(self._iterate_temporary_paths(tree))

    def list_temporary_paths(self) -> set[str]:
        """Return the inputs and the hook's files that the model has not changed."""
        return set(self._iterate_temporary_paths(list_tree(self.path)))

    def list_remaining_inputs(self) -> dict[str, InputState]:
        """Return the inputs that the next launch would get."""
        self._record_removed_inputs()
        hard_links = find_hard_links(list_tree(self.path), self.list_temporary_paths())
        return record_hard_links(self.input_states or {}, hard_links)

    def list_unpublished_paths(self, step: int) -> set[str]:
        """Return the temporary files, the edited inputs and the restart files."""
        tree = list_tree(self.path)
        return self._match_restart_paths(tree, step).union(
            self._iterate_temporary_paths(tree), self.list_edited_inputs()
        )

    def finish(self, step: int) -> None:
        """Leave only what is to be published, after the model has exited."""
        root = self.path
        self.copies.remove_outdated_files(root, self.list_restart_paths(step))
        edited_paths = self.list_edited_inputs() - self.list_restart_paths(step)
        kept_paths = remove_inputs(root, self.list_temporary_paths() | edited_paths)
        kept_paths &= self._present_names
        for path, status in list_tree(root).items():
            if stat.S_ISLNK(status.st_mode) and path not in kept_paths:
                (root / path).unlink()

    def _add_inputs(self, saved_paths: Collection[str], step: int) -> None:
        root = self.path
        if self.input_states is None:
            states = self._supply.list_states(root)
            for name in states.keys() & self.removed_inputs.keys():
                if self._supply.compute_digest(name, states[name]) == self.removed_inputs[name]:
                    del states[name]
                else:
                    del self.removed_inputs[name]
            # A saved file has replaced the input of its name.
            hard_links = {
                name: state.first_path
                for name, state in states.items()
                if state.first_path and state.first_path not in saved_paths
            }
            self.input_states = record_hard_links(states, hard_links)
        states = self.input_states
        restart_names = match_paths(states, self._settings.restart_patterns, step, self._rank)
        for name in (name for name in states if name not in saved_paths):
            if self._is_below_link(name):
                continue
            may_link = name not in restart_names
            states[name] = self._supply.add_input(root, name, states[name], may_link=may_link)
            if (root / name).is_symlink() and not states[name].link_target:
                self._linked_inputs.add((root / name).readlink())

    def _record_present_inputs(self) -> None:
        self._present_names = {
            name
            for name in self.input_states or ()
            if os.path.lexists(self.path / name) and not self._is_below_link(name)
        }

    def _is_below_link(self, name: str) -> bool:
        return any((self.path / parent).is_symlink() for parent in Path(name).parents[:-1])

    def _record_removed_inputs(self) -> None:
        previous_names = self._present_names
        self._record_present_inputs()
        self._present_names &= previous_names
        if self.input_states and (removed_names := previous_names - self._present_names):
            for name in removed_names & self.input_states.keys():
                self._pending_removals[name] = self.input_states[name]
            self.input_states = {
                name: item for name, item in self.input_states.items() if name not in removed_names
            }

    def _match_restart_paths(self, tree: dict[str, os.stat_result], step: int) -> set[str]:
        paths = [path for path, status in tree.items() if not stat.S_ISDIR(status.st_mode)]
        return match_paths(paths, self._settings.restart_patterns, step, self._rank)

    def _iterate_temporary_paths(self, tree: dict[str, os.stat_result]) -> Iterator[str]:
        for path, signature in self._temporary_signatures.items():
            if path in tree and get_signature(tree[path]) == signature:
                yield path

    def _iterate_signatures(self, paths: Collection[str]) -> Iterator[tuple[str, tuple[int, ...]]]:
        for path in paths:
            with contextlib.suppress(OSError):
                status = (self.path / path).lstat()
                if stat.S_ISREG(status.st_mode) and not self._is_below_link(path):
                    yield path, get_signature(status)

    def _remove_temporary_files(self) -> None:
        root = self.path
        for path in self._iterate_temporary_paths(list_tree(root)):
            (root / path).unlink()

    def _copy_restart_files(self, step: int) -> None:
        tree = {
            path: item for path, item in list_tree(self.path).items() if stat.S_ISREG(item.st_mode)
        }
        next_paths = self._match_restart_paths(tree, step + 1)
        reused_paths = () if step == self._settings.final_step else next_paths
        self.copies.copy_files(self.path, self._match_restart_paths(tree, step), reused_paths)

    def _run_hook(self, step: int, environment: dict[str, str]) -> None:
        program, *templates = self._settings.restart_hook
        command = [program, *(fill_placeholders(item, step, self._rank) for item in templates)]
        root = self.path
        try:
            # Its lines go to standard error, since only the model's lines belong to a step.
            subprocess.run(
                command,
                cwd=root,
                env={**environment, "PWD": str(root)},
                stdout=2,
                check=True,
                preexec_fn=ignore_stop_signals,
            )
        except (OSError, subprocess.CalledProcessError) as error:
            raise ProgramError(f"--restart-hook failed for step {step}: {error}") from error
