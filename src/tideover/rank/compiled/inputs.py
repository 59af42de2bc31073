"""Makes the files of `--input` appear in a model's working directory."""

import contextlib
import os
import shutil
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from tideover.errors import ProgramError

STORE_NAME = "tideover-store"
# Even a read-only input is copied up to this size, since hooks edit files such as namelists.
MAX_SMALL_INPUT_BYTES = 1 << 20


def iterate_inputs(
    paths: Iterable[str | Path], selected_names: Iterable[str] | None = None
) -> Iterator[tuple[str, Path]]:
    """Yield each file's name in the working directory, and its path.

    A directory stands for the files below it, or for those among `selected_names`. They keep their
    relative paths. The default store is left out, so that `--input .` works.
    """
    selection = None if selected_names is None else set(selected_names)
    for path in map(Path, paths):
        if not path.is_dir():
            yield path.name, path
            continue
        for file in sorted(parent / name for parent, names in _walk_tree(path) for name in names):
            name = str(file.relative_to(path))
            if selection is None or name in selection:
                yield name, file


def list_input_entries(
    paths: Sequence[str], selected_names: Iterable[str] | None
) -> dict[str, Path]:
    """Return the subdirectories of `paths`, which may be empty, and then `iterate_inputs`."""
    directories = {
        str(directory.relative_to(path)): directory
        for path in map(Path, paths)
        for directory, _ in _walk_tree(path)
        if directory != path
    }
    return directories | dict(iterate_inputs(paths, selected_names))


def _walk_tree(path: Path) -> Iterator[tuple[Path, list[str]]]:
    for parent, directory_names, names in os.walk(path, followlinks=True):
        directory_names[:] = set(directory_names) - {STORE_NAME}
        yield Path(parent), names


def add_input(
    path: Path, target: Path, modified_ns: int | None = None, *, may_link: bool = True
) -> bool:
    """Make `target` a copy of `path`, or a symbolic link. Return whether it is a link.

    A copy gets the time `modified_ns`, by default the original's. Its directory keeps its time.
    """
    try:
        if path.is_dir():
            target.mkdir(parents=True, exist_ok=True)
            return False
        target.parent.mkdir(parents=True, exist_ok=True)
        status, parent_status = path.stat(), target.parent.stat()
        # A link is safe only if the model cannot write through it to the original.
        is_large = status.st_size > MAX_SMALL_INPUT_BYTES
        if is_link := may_link and is_large and not os.access(path, os.W_OK):
            report_read(path)
            target.symlink_to(path)
        else:
            shutil.copy(path, target)
        modified_ns = status.st_mtime_ns if modified_ns is None else modified_ns
        os.utime(target, ns=(modified_ns, modified_ns), follow_symlinks=False)
        os.utime(target.parent, ns=(parent_status.st_atime_ns, parent_status.st_mtime_ns))
    except OSError as error:
        raise ProgramError(
            f"cannot copy --input {path} to {target.parent}: {error.strerror}. An input above "
            "1 MiB is linked instead if this user has no permission to write to it"
        ) from error
    return is_link


def report_read(path: str | Path) -> None:
    """Have the file monitor check `path`, also where it cannot observe the model's own calls."""
    with contextlib.suppress(OSError):  # The monitor keeps its error.
        os.close(os.open(path, os.O_RDONLY))


def get_signature(status: os.stat_result) -> tuple[int, ...]:
    """Return what changes if the model changes or replaces its copy of an input."""
    return status.st_ino, status.st_mode, status.st_size, status.st_mtime_ns
