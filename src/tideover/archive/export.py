"""Exports a checkpoint as one file per rank, or as the files of a program without `job.run`."""

import contextlib
import shutil
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from tideover.archive.files import CheckpointFiles
from tideover.archive.reader import CheckpointReader
from tideover.archive.released.restart_files import extract_files, is_restart_section
from tideover.archive.states import map_states
from tideover.archive.variables import Variable, list_variables
from tideover.errors import ConfigurationError
from tideover.store.output_access import apply_attributes
from tideover.store.staging import sync_path
from tideover.support.holes import write_sparse_file

STAGING_DIRECTORY_NAME = ".incomplete"

FileWriter = Callable[[Path, Sequence[Variable], Mapping[str, Any]], None]


def export_checkpoint(
    checkpoint: CheckpointReader,
    directory: Path,
    ranks: Sequence[int],
    keys: Sequence[str],
    write_file: FileWriter,
    extension: str,
    report_progress: Callable[[str], None],
) -> None:
    """Write the variables that `keys` select, or all, to a new or empty directory.

    The files appear when all are complete. After an error there are none.
    """
    matched_keys: set[str] = set()

    def select_variables(state: Any) -> tuple[list[Variable], list[str]]:
        selected, variables = [], list_variables(state)
        for top_key, variable in variables:
            matches = [key for key in keys if _is_selected(variable.name, top_key, key)]
            matched_keys.update(matches)
            if matches or not keys:
                selected.append(variable)
        return selected, [variable.name for _, variable in variables[:20]]

    with _stage_files(directory) as staging_directory:
        names: list[str] = []
        with contextlib.closing(map_states(checkpoint, ranks, select_variables)) as results:
            for index, (rank, (variables, names)) in enumerate(results):  # noqa: B007
                attributes = {
                    "job": checkpoint.job.name,
                    "step": checkpoint.commit.step,
                    "rank": rank,
                    "rank_count": checkpoint.job.rank_count,
                }
                if variables or not keys:
                    file_name = f"{_format_rank(checkpoint, rank)}.{extension}"
                    write_file(staging_directory / file_name, variables, attributes)
                del variables
                absent_keys = [key for key in keys if key not in matched_keys]
                note = f"; none has --key {absent_keys[0]} so far" if absent_keys else ""
                report_progress(f"exported {index + 1} of {len(ranks)} ranks{note}")
        if absent_keys := [key for key in keys if key not in matched_keys]:
            raise ConfigurationError(
                f"no selected rank has --key {absent_keys[0]}; the first variables of rank "
                f"{ranks[-1]} are: {', '.join(names)}"
            )


def export_files(
    checkpoint: CheckpointReader, directory: Path, report_progress: Callable[[str], None]
) -> None:
    """Write what `output/` would hold if the job had finished at `checkpoint`."""
    with _stage_files(directory) as staging_directory:
        tree = CheckpointFiles(checkpoint).open_output()
        if not tree.files:
            raise ConfigurationError(
                f"the job {checkpoint.job.name!r} has not called job.run, and has written no file "
                f"by step {checkpoint.commit.step}"
            )
        for index, (name, file) in enumerate(tree.files.items()):
            (path := staging_directory / name).parent.mkdir(parents=True, exist_ok=True)
            with path.open("xb") as target:
                write_sparse_file(target, tree.read_file(file))
            apply_attributes(path, file.attributes)
            report_progress(f"exported {index + 1} of {len(tree.files)} files")


def export_restart_files(
    checkpoint: CheckpointReader,
    directory: Path,
    ranks: Sequence[int],
    report_progress: Callable[[str], None],
) -> None:
    """Write each rank's restart files, of format 1 or 2, to a directory of its own."""
    with _stage_files(directory) as staging_directory:
        for index, rank in enumerate(ranks):
            section = checkpoint.read_state(rank)
            root = staging_directory / _format_rank(checkpoint, rank)
            if is_restart_section(section):
                extract_files(section, {"restart": root / "client", "run": root}, has_links=False)
            del section
            report_progress(f"exported {index + 1} of {len(ranks)} ranks")
        if not any(staging_directory.iterdir()):
            raise ConfigurationError(
                f"no selected rank of the job {checkpoint.job.name!r} has a restart file at step "
                f"{checkpoint.commit.step}. Its release saved them only with the client or "
                "--restart-marker"
            )


def _format_rank(checkpoint: CheckpointReader, rank: int) -> str:
    return f"rank-{rank:0{len(str(checkpoint.job.rank_count - 1))}d}"


def _is_selected(name: str, top_key: Any, key: str) -> bool:
    return f"{name}.".startswith(f"{key}.") or (isinstance(top_key, str) and top_key == key)


@contextlib.contextmanager
def _stage_files(directory: Path) -> Iterator[Path]:
    """Yield a directory whose files move to `directory` on success."""
    staging_directory, is_new = directory / STAGING_DIRECTORY_NAME, not directory.exists()
    try:
        new_paths = [path for path in (directory, *directory.parents) if not path.exists()]
        directory.mkdir(parents=True, exist_ok=True)
        _check_empty(directory, [])
        staging_directory.mkdir()  # Also excludes a concurrent export.
        try:
            yield staging_directory
            for path in staging_directory.rglob("*"):
                if not path.is_symlink():
                    sync_path(path)
            _check_empty(directory, [staging_directory])
            for path in sorted(staging_directory.iterdir()):
                path.rename(directory / path.name)
        finally:
            shutil.rmtree(staging_directory)
            if is_new and not any(directory.iterdir()):
                directory.rmdir()
        for path in (directory, *(path.parent for path in new_paths)):
            sync_path(path)
    except (OSError, RuntimeError) as error:  # netCDF4 raises both.
        raise ConfigurationError(f"cannot write to {directory}: {error}") from error


def _check_empty(directory: Path, allowed_paths: Sequence[Path]) -> None:
    for path in directory.iterdir():
        if path not in allowed_paths:
            raise ConfigurationError(
                f"{directory} is not empty: it holds {path.name!r}; nothing was overwritten. Name "
                "a new or empty directory with --output."
            )
