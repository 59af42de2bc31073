"""Loads what `--restart-from` has put in the import's directory, after set-up."""

import contextlib
import os
import shutil
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.records import HOST_BIT
from tideover.filesystem.settings import IMPORT_DIRECTORY
from tideover.job import records
from tideover.job.attributes import list_lost_attributes
from tideover.job.boundaries import MAX_NAME_COUNT
from tideover.job.discards import Discards
from tideover.job.generators import restore_generators
from tideover.job.open_files import FileContinuation, list_mapped_paths
from tideover.job.variables import Variables
from tideover.state.codec import StateOrigins, restore_arrays, restore_state
from tideover.state.memory import get_address_range

_DIRECTORY = Path(IMPORT_DIRECTORY)
_COPY_BYTES = 1 << 20


def read_description() -> records.ImportDescription | None:
    """Return None unless an import is pending."""
    try:
        data = (_DIRECTORY / records.DESCRIPTION_NAME).read_bytes()
    except FileNotFoundError:
        return None
    return msgspec.msgpack.decode(data, type=records.ImportDescription)


class Import:
    """One rank's part. It is ordinary code of the rank, so a checkpoint may interrupt it."""

    def __init__(
        self,
        comm: Any,
        description: records.ImportDescription,
        variables: Variables,
        discards: Discards,
    ) -> None:
        self.comm, self.description = comm, description
        self._variables, self._discards = variables, discards
        self._origins = StateOrigins()

    def run(self, advance: Callable[[Any, int], object], state: object) -> None:
        """Replace the files and `state`. This is a collective call."""
        self.prepare(advance, state)
        data = self._read_file(records.RECORD_NAME)
        record = msgspec.msgpack.decode(data, type=records.RankRecord)
        continuation = FileContinuation(record.open_files)
        self._replace_files(continuation)
        writer_ranks = self.comm.allgather(self.comm.rank if continuation.has_pending_bytes else 0)
        for rank in sorted(set(writer_ranks)):
            if rank == self.comm.rank:
                continuation.write_pending_bytes()
            self.comm.Barrier()
        continuation.restore_positions()
        self.load_state(state, memoryview(self._read_file(records.STATE_NAME)), record)
        if record.generators:
            restore_generators(record.generators)
        self._origins = StateOrigins()
        self.comm.Barrier()
        if self.comm.rank == 0:
            (_DIRECTORY / records.DESCRIPTION_NAME).unlink()
            for path in _DIRECTORY.iterdir():
                _remove_path(path)

    def prepare(self, advance: Callable[[Any, int], object], state: object) -> None:
        """Note the objects of set-up."""
        self._origins = self._variables.collect_origins()

    def load_state(self, state: object, data: memoryview, record: records.RankRecord) -> None:
        """Make `state` the source's, in the objects of set-up."""
        with contextlib.suppress(FileNotFoundError):
            scratch = memoryview(self._read_file(records.SCRATCH_NAME))
            arrays = restore_arrays(scratch, self._origins)
            self._discards.ranges.update(map(get_address_range, arrays))
        restore_state(state, data, self._origins, record.identities)
        entries = self._variables.find_changes(self._discards.ranges).former_entries
        if names := [entries[label] for label in entries.keys() - set(record.outside_labels)]:
            raise ProgramError(
                f"the checkpoint from --restart-from has no {min(names)} of this type and shape, "
                "so the program's other reference to that object would be stale. Create a new "
                "entry in a step, for example with state.setdefault"
            )
        if names := list_lost_attributes(state, record.changed_attributes):
            raise ProgramError(
                "the steps of the job of --restart-from have changed attributes that state_dict() "
                f"and load_state_dict() do not carry over: {', '.join(names[:MAX_NAME_COUNT])}. "
                "Save and load them there, or pass --fresh --state-only to go on without them"
            )

    def _read_file(self, name: str) -> bytes:
        return (_DIRECTORY / name.format(rank=self.comm.rank)).read_bytes()

    def _replace_files(self, continuation: FileContinuation) -> None:
        """Rank 0 changes the names. A file that set-up has created keeps its inode."""
        comm, copies = self.comm, []
        reports = comm.gather((continuation.kept_paths, list_mapped_paths()))
        if comm.rank == 0:
            kept_paths = {Path(os.fsdecode(path)) for paths, _ in reports for path in paths}
            # Only the group that maps a file may write it.
            writers = {path: rank for rank, (_, paths) in enumerate(reports) for path in paths}
            for path in map(os.fsdecode, self.description.removed_paths):
                _remove_path(Path(path))
            roots = {Path(path): _DIRECTORY / name for name, path in self.description.roots.items()}
            for target, source in roots.items():
                source.mkdir(exist_ok=True)
                _remove_own_files(source, target, kept_paths | roots.keys())
            for target, source in roots.items():
                copies += [
                    (writers.get(bytes(pair[1]), index % comm.size), *pair)
                    for index, pair in enumerate(_move_files(source, target))
                ]
        for rank, source, target in comm.bcast(copies):
            if rank == comm.rank:
                _overwrite_file(source, target)
        comm.Barrier()


def _remove_path(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def _remove_own_files(source: Path, target: Path, kept_paths: set[Path]) -> None:
    """Remove what set-up has created below `target`, unless `source` has it too."""
    with contextlib.suppress(PermissionError):
        for entry in list(os.scandir(target)):
            path, is_directory = target / entry.name, entry.is_dir(follow_symlinks=False)
            if path in kept_paths or entry.name == "__pycache__":
                continue
            if is_directory:
                _remove_own_files(source / entry.name, path, kept_paths)
            elif entry.inode() & HOST_BIT or os.path.lexists(source / entry.name):
                continue
            # A changed program may need its new directories, and no import has a FIFO or a socket.
            elif entry.is_symlink() or entry.is_file():
                path.unlink()


def _move_files(source: Path, target: Path) -> Iterator[tuple[Path, Path]]:
    """Move the files that `target` lacks, and yield the pairs of those that it has."""
    for path in sorted(source.iterdir()):
        status, own_path = path.lstat(), target / path.name
        kind = stat.S_IFMT(status.st_mode)
        own_kind = stat.S_IFMT(own_path.lstat().st_mode) if os.path.lexists(own_path) else 0
        if kind == own_kind == stat.S_IFREG and os.access(own_path, os.W_OK):
            yield path, own_path
            continue
        if own_kind and not kind == own_kind == stat.S_IFDIR:
            _remove_path(own_path)
        if kind == stat.S_IFDIR:
            own_path.mkdir(stat.S_IMODE(status.st_mode) | stat.S_IRWXU, exist_ok=True)
            path.chmod(stat.S_IRWXU)
            yield from _move_files(path, own_path)
        else:
            path.rename(own_path)


def _overwrite_file(source: Path, target: Path) -> None:
    """Descriptors and mappings of `target` stay valid."""
    with source.open("rb") as reader, target.open("r+b") as writer:
        shutil.copyfileobj(reader, writer, _COPY_BYTES)
        writer.truncate()
    status = source.stat()
    target.chmod(stat.S_IMODE(status.st_mode))
    os.utime(target, ns=(status.st_atime_ns, status.st_mtime_ns))
