"""Makes the files of `--input` appear in a model's working directory."""

import contextlib
import hashlib
import os
import re
import shutil
import stat
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from tideover.errors import ProgramError
from tideover.rank.compiled.hard_links import create_hard_link, find_hard_links
from tideover.rank.messages import RankSpecification

STORE_NAME = "tideover-store"
# Even a read-only input is copied up to this size, since hooks edit files such as namelists.
MAX_SMALL_INPUT_BYTES = 1 << 20
# The default store, Python's bytecode, a job's shared directory and a node's own directories.
_GENERATED_DIRECTORY = re.compile(
    rf"{STORE_NAME}|__pycache__|tideover-([0-9a-f]{{32}}|nodes?-\w{{8}})"
)


class InputState(msgspec.Struct, frozen=True, array_like=True):
    """How an input appears in the working directory. It is saved in the piece.

    Attributes:
        modified_ns: None for the time of the original.
        link_target: The target of a symbolic link to another input, or to a missing file.
        first_path: If the input is a further hard link, its result of `find_hard_links`.
    """

    modified_ns: int | None = None
    link_target: str | None = None
    first_path: str | None = None


def record_hard_links(
    states: Mapping[str, InputState], hard_links: Mapping[str, str]
) -> dict[str, InputState]:
    """Return `states` with the result of `find_hard_links`."""
    return {
        name: msgspec.structs.replace(state, first_path=hard_links.get(name))
        for name, state in states.items()
    }


def is_generated_name(name: str) -> bool:
    """Return whether the relative path `name` is in a directory that running a job creates."""
    return any(map(_GENERATED_DIRECTORY.fullmatch, name.split("/")[:-1]))


def iterate_inputs(paths: Iterable[str | Path]) -> Iterator[tuple[str, Path]]:
    """Yield each file's name in the working directory, and its path.

    A directory stands for the regular files below it, which keep their relative paths.
    """
    for path in map(Path, paths):
        if not path.is_dir():
            yield path.name, path
            continue
        for file in sorted(item for item in _walk_tree(path) if os.path.isfile(item)):
            yield str(file.relative_to(path)), file


class InputSupply:
    """Creates the inputs of `paths`. The files are those of the job's first start."""

    def __init__(self, paths: Sequence[str], specification: RankSpecification) -> None:
        self._file_names = specification.input_names
        self._unchecked_names = set(specification.unchecked_input_names)
        self._directories = [path for path in map(Path, paths) if path.is_dir()]
        self._files = {path.name: path for path in map(Path, paths) if not path.is_dir()}

    def locate(self, name: str) -> Path | None:
        """Return the original of the input `name`, if it exists."""
        paths = (directory / name for directory in reversed(self._directories))
        return self._files.get(name) or next(filter(os.path.lexists, paths), None)

    def list_states(self, root: Path) -> dict[str, InputState]:
        """Describe the directories, links and files that the working directory `root` gets."""
        states = dict.fromkeys([*self._file_names, *self._files], InputState())
        links: dict[str, tuple[Path, str]] = {}
        for directory in self._directories:
            for path in _walk_tree(directory):
                name = str(path.relative_to(directory))
                if os.path.isdir(path):
                    states[name] = InputState()
                if path.is_symlink() and (target := _read_inner_link(directory, name)):
                    links[name] = path, target
        for name, (path, target) in links.items():
            target_name = os.path.normpath(os.path.join(os.path.dirname(name), target))
            is_supplied = name in states and target_name in states
            if (is_supplied or not os.path.exists(path)) and not os.path.lexists(root / name):
                states[name] = InputState(link_target=target)
        link_names = {name for name, state in states.items() if state.link_target}
        states = {
            name: state
            for name, state in sorted(states.items())
            if link_names.isdisjoint(map(str, Path(name).parents))
        }
        names = states.keys() - self._unchecked_names
        tree = {name: original.lstat() for name in names if (original := self.locate(name))}
        return record_hard_links(states, find_hard_links(tree))

    def compute_digest(self, name: str, state: InputState) -> str:
        """Identify the content of the input `name`. A link or an unreadable file gives ""."""
        if state.link_target:
            return ""
        with contextlib.suppress(OSError):
            if (path := self.locate(name)) and path.is_dir():
                return "directory"
            if path and path.is_file():  # For `dir_fd`, see `_copy_unchecked_input`.
                with open(os.open(path, os.O_RDONLY, dir_fd=-1), "rb") as file:
                    return hashlib.file_digest(file, "sha256").hexdigest()
        return ""

    def add_input(
        self, root: Path, name: str, state: InputState, *, may_link: bool = True
    ) -> InputState:
        """Create `root / name`, and return the state that creates it again with the same time."""
        path, target = self.locate(name), root / name
        is_checked = name not in self._unchecked_names
        if not (path or is_checked):
            return state
        try:
            target.parent.mkdir(parents=True, exist_ok=True)
            parent_status = target.parent.stat()
            if state.link_target:
                target.symlink_to(state.link_target)
            elif path is None:
                raise ProgramError(f"{name!r} has been removed from its --input directory")
            elif create_hard_link(root, state.first_path, name):
                state = msgspec.structs.replace(state, modified_ns=target.stat().st_mtime_ns)
            elif is_checked or not os.access(path, os.W_OK):  # Then it is no log.
                _copy_input(path, target, may_link=may_link)
            else:
                _copy_unchecked_input(path, target)
            if (modified_ns := state.modified_ns) is None:
                status = os.stat(path or target, follow_symlinks=not state.link_target)
                modified_ns = status.st_mtime_ns
            os.utime(target, ns=(modified_ns, modified_ns), follow_symlinks=False)
            os.utime(target.parent, ns=(parent_status.st_atime_ns, parent_status.st_mtime_ns))
        except OSError as error:
            raise ProgramError(
                f"cannot copy --input {path} to {target.parent}: {error.strerror}. An input above "
                "1 MiB is linked instead if this user has no permission to write to it"
            ) from error
        return msgspec.structs.replace(state, modified_ns=modified_ns)


def remove_inputs(root: Path, names: Iterable[str]) -> set[str]:
    """Remove the unchanged inputs `names`. Return those that stay: the links to changed files."""
    names = set(names)
    real_root = root.resolve()
    targets = {name: Path(os.path.realpath(root / name)) for name in names}
    kept_names = {
        name
        for name, target in targets.items()
        if target.is_relative_to(real_root) and str(target.relative_to(real_root)) not in names
    }
    for name in names - kept_names:
        (root / name).unlink()
    return kept_names


def report_read(path: str | Path) -> None:
    """Have the file monitor check `path`, also where it cannot observe the model's own calls."""
    with contextlib.suppress(OSError):  # The monitor keeps its error.
        os.close(os.open(path, os.O_RDONLY))


def get_signature(status: os.stat_result) -> tuple[int, ...]:
    """Return what changes if the model changes or replaces its copy of an input."""
    return status.st_ino, status.st_mode, status.st_size, status.st_mtime_ns


def _walk_tree(directory: Path) -> Iterator[Path]:
    for parent, directory_names, names in os.walk(directory, followlinks=True):
        directory_names[:] = (item for item in directory_names if not is_generated_name(f"{item}/"))
        yield from (Path(parent, name) for name in (*directory_names, *names))


def _read_inner_link(directory: Path, name: str) -> str | None:
    """Return the relative target of the link `name`, unless that is outside `directory`."""
    path, parent = directory / name, os.path.dirname(name) or "."
    target = os.readlink(path)
    if os.path.isabs(target):
        head, tail = os.path.split(target.rstrip("/"))
        target = os.path.relpath(Path(os.path.realpath(head), tail), directory.resolve() / parent)
    target_name = os.path.normpath(os.path.join(parent, target))
    is_same = os.path.realpath(directory / target_name) == os.path.realpath(path)
    return target if is_same and target_name.partition("/")[0] != ".." else None


def _copy_unchecked_input(path: Path, target: Path) -> None:
    """The file monitor does not observe an open with the directory descriptor -1."""
    with open(os.open(path, os.O_RDONLY, dir_fd=-1), "rb") as source, target.open("wb") as copy:
        shutil.copyfileobj(source, copy)
    shutil.copymode(path, target)


def _copy_input(path: Path, target: Path, *, may_link: bool) -> None:
    status = path.stat()
    if stat.S_ISDIR(status.st_mode):
        target.mkdir(exist_ok=True)
        target.chmod(stat.S_IMODE(status.st_mode) | stat.S_IRWXU)  # It gets further inputs.
    # A link is safe only if the model cannot write through it to the original.
    elif may_link and status.st_size > MAX_SMALL_INPUT_BYTES and not os.access(path, os.W_OK):
        report_read(path)
        target.symlink_to(path)
    else:
        shutil.copy(path, target)
