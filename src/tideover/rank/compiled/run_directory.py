"""The model's working directory, and which of its files are input, restart state and output."""

import contextlib
import fnmatch
import os
import secrets
import shlex
import shutil
import stat
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from tideover.errors import ProgramError
from tideover.output.directory import OutputDirectory, OutputSnapshot
from tideover.output.scanner import list_tree
from tideover.rank.compiled.dataset_files import is_dataset_file
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.placeholders import fill_placeholders
from tideover.rank.compiled.restart_files import RestartFile, describe_files
from tideover.rank.compiled.settings import ModelSettings, get_shared_job_directory
from tideover.rank.messages import RankSpecification

# Even a read-only input is copied up to this size, since hooks edit files such as namelists.
MAX_SMALL_INPUT_BYTES = 1 << 20


class RunDirectory:
    """A rank's own run directory, which is its output directory.

    The inputs and the files that the hook creates are *temporary*: they are neither
    saved nor published, unless the model changes them.
    """

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        self._rank = specification.rank
        self._settings = settings
        self._link = link
        self._temporary_signatures: dict[str, tuple[int, ...]] = {}
        self._large_input_versions: dict[Path, tuple[int, int]] = {}

    def prepare_launch(self, restart_step: int | None, environment: dict[str, str]) -> Path:
        """Add the inputs and run the hook. Return the model's working directory."""
        root = self._link.output.path
        self._remove_temporary_files()
        saved_paths = list_tree(root).keys()
        for path in map(Path, self._settings.input_files):
            if path.name in saved_paths:
                continue
            is_large = path.stat().st_size > MAX_SMALL_INPUT_BYTES
            if is_large:
                self._large_input_versions.setdefault(path, _read_version(path))
            is_restart_file = _matches_any(path.name, self._list_patterns(restart_step or 0))
            # A link is safe only if the model cannot write through it to the original.
            if is_large and not is_restart_file and not os.access(path, os.W_OK):
                (root / path.name).symlink_to(path)
            else:
                _copy_input(path, root)
        if restart_step is not None and self._settings.restart_hook:
            self._run_hook(restart_step, environment)
        self._temporary_signatures = {
            path: _get_signature(status)
            for path, status in list_tree(root).items()
            if path not in saved_paths and not stat.S_ISDIR(status.st_mode)
        }
        return root

    def prepare_restore(self) -> None:
        """Call after the model's process has ended, and before the files are restored."""
        self._temporary_signatures.clear()

    def synchronize(self, key: str) -> None:
        """Wait for the other ranks that use the directory."""

    def snapshot(self, step: int, is_beginning: bool) -> tuple[list[RestartFile], OutputSnapshot]:
        """Divide the files into restart state, which includes symbolic links, and output."""
        output = self._link.output
        tree = list_tree(output.path)
        patterns = self._list_patterns(step)
        self._check_large_inputs()
        temporary_paths = set(self._iterate_temporary_paths(tree))
        matching_paths = {
            path
            for path, status in tree.items()
            if not stat.S_ISDIR(status.st_mode) and _matches_any(path, patterns)
        }
        if patterns and not (matching_paths or is_beginning or self._rank):
            raise ProgramError(
                f"no file matches --restart-files {self._settings.restart_patterns[0]!r} at step "
                f"{step}; the run directory has {', '.join(sorted(tree)[:8]) or 'no file'}"
            )
        restart_tree = {
            path: status
            for path, status in tree.items()
            if path not in temporary_paths
            and (path in matching_paths or stat.S_ISLNK(status.st_mode))
        }
        files = list(describe_files("run", output.path, restart_tree))
        return files, output.snapshot(temporary_paths | restart_tree.keys())

    def list_unpublished_paths(self, step: int) -> set[str]:
        """Return the temporary files and the restart files."""
        tree, patterns = list_tree(self._link.output.path), self._list_patterns(step)
        restart_paths = {path for path in tree if _matches_any(path, patterns)}
        return restart_paths.union(self._iterate_temporary_paths(tree))

    def check_open_datasets(self, root: Path, open_paths: Sequence[Path], step: int) -> None:
        """Refuse a NetCDF or HDF5 file among `open_paths`, unless it is declared as flushed."""
        patterns = self._expand_patterns(self._settings.flushed_patterns, step)
        call = "the restart marker" if self._settings.restart_marker else "tideover_end_checkpoint"
        for path in open_paths:
            name = str(path.relative_to(root))
            if not _matches_any(name, patterns) and is_dataset_file(path):
                raise ProgramError(
                    f"the NetCDF or HDF5 file {name!r} is open for writing at step {step}, so a "
                    "restart would lose the data in its library's buffers; close the file before "
                    f"{call}. If the model always flushes it there, as with nf_sync or H5Fflush, "
                    f"add --flushed-files {shlex.quote(name)}"
                )

    def finish(self) -> None:
        """Leave only what is to be published, after the model has exited."""
        root = self._link.output.path
        self._remove_temporary_files()
        for path, status in list_tree(root).items():
            if stat.S_ISLNK(status.st_mode):
                (root / path).unlink()

    def _check_large_inputs(self) -> None:
        """A piece does not hold an input, so a relaunch would read the modified original."""
        for path, version in self._large_input_versions.items():
            if _read_version(path) != version:
                raise ProgramError(
                    f"--input {path} was modified while the job ran; restore its content to resume"
                )

    def _list_patterns(self, step: int) -> list[str]:
        return self._expand_patterns(self._settings.restart_patterns, step)

    def _expand_patterns(self, templates: Sequence[str], step: int) -> list[str]:
        """A pattern that matches a directory covers the files below it."""
        return [
            fill_placeholders(item, step, self._rank) + suffix
            for item in templates
            for suffix in ("", "/*")
        ]

    def _iterate_temporary_paths(self, tree: dict[str, os.stat_result]) -> Iterator[str]:
        for path, signature in self._temporary_signatures.items():
            if path in tree and _get_signature(tree[path]) == signature:
                yield path

    def _remove_temporary_files(self) -> None:
        root = self._link.output.path
        for path in self._iterate_temporary_paths(list_tree(root)):
            (root / path).unlink()

    def _run_hook(self, step: int, environment: dict[str, str]) -> None:
        program, *templates = self._settings.restart_hook
        command = [program, *(fill_placeholders(item, step, self._rank) for item in templates)]
        root = self._link.output.path
        try:
            # Its lines go to standard error, since only the model's lines belong to a step.
            subprocess.run(
                command, cwd=root, env={**environment, "PWD": str(root)}, stdout=2, check=True
            )
        except (OSError, subprocess.CalledProcessError) as error:
            raise ProgramError(f"--restart-hook failed for step {step}: {error}") from error


class SharedRunDirectory(RunDirectory):
    """One directory for all ranks, on a shared file system. It is rank 0's output directory.

    Each restore uses a new copy, so that a process of an earlier launch, on a node that is merely
    cut off, cannot write to it.
    """

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        super().__init__(specification, settings, link)
        self._parent = get_shared_job_directory(
            settings.shared_directory or "", specification.job_id
        )
        self._local_path = Path(specification.output_directory)
        self._has_directory = False

    def prepare_launch(self, restart_step: int | None, environment: dict[str, str]) -> Path:
        if self._rank:
            path = self._parent / self._link.pass_fence("launch")["directory"]
            if not path.is_dir():
                raise ProgramError(
                    f"rank 0's run directory {path} does not exist on this node; "
                    "--shared-directory must be on a file system that all nodes mount"
                )
            return path
        if not self._has_directory:
            self.prepare_restore()
        path = super().prepare_launch(restart_step, environment)
        # Only a launch that all ranks join after this listing may delete what it shows.
        stale_paths = [item for item in self._parent.iterdir() if item != path]
        self._link.pass_fence("launch", {"directory": path.name})
        for stale_path in stale_paths:
            shutil.rmtree(stale_path, ignore_errors=True)
        return path

    def prepare_restore(self) -> None:
        super().prepare_restore()
        if self._rank:
            return
        previous, path = self._link.output, self._parent / secrets.token_hex(8)
        self._link.output = OutputDirectory(path)
        # The restore verifies the copy, and fetches what it lacks.
        with contextlib.suppress(OSError):
            shutil.copytree(previous.path, path, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(previous.path, ignore_errors=True)
        self._local_path.unlink(missing_ok=True)
        self._local_path.symlink_to(path)  # The agent serves a replacement from this path.
        self._has_directory = True

    def synchronize(self, key: str) -> None:
        self._link.pass_fence(key)

    def finish(self) -> None:
        self.synchronize("exit")
        if not self._rank:
            super().finish()
            self._local_path.unlink()
            shutil.move(self._link.output.path, self._local_path)
            with contextlib.suppress(OSError):
                self._parent.rmdir()


def _matches_any(path: str, patterns: list[str]) -> bool:
    return any(fnmatch.fnmatchcase(path, pattern) for pattern in patterns)


def _copy_input(path: Path, root: Path) -> None:
    try:
        shutil.copy(path, root)
    except OSError as error:
        raise ProgramError(
            f"cannot copy --input {path} to {root}: {error.strerror}. An input above 1 MiB is "
            "linked instead if this user has no permission to write to it"
        ) from error


def _read_version(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns


def _get_signature(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns
