"""Loads what `--restart-from` has put in the import's directory, after set-up."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.settings import IMPORT_DIRECTORY
from tideover.job import records
from tideover.job.attributes import list_lost_attributes
from tideover.job.boundaries import MAX_NAME_COUNT
from tideover.job.discards import Discards
from tideover.job.file_continuation import FileContinuation
from tideover.job.file_replacement import (
    FileReplacement,
    UsedPaths,
    overwrite_file,
    remove_path,
)
from tideover.job.generators import restore_generators
from tideover.job.variables import Variables
from tideover.state.codec import StateOrigins, restore_arrays, restore_state
from tideover.state.memory import get_address_range

_DIRECTORY = Path(IMPORT_DIRECTORY)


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
        is_checked = self.description.checks_set_up
        continuation = FileContinuation(record.open_files, keeps_files_open=not is_checked)
        if is_checked:
            continuation.check_inputs()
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
                remove_path(path)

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
        comm, copies, replacement = self.comm, [], None
        reports = comm.gather(tuple(continuation.list_used_paths()))
        if comm.rank == 0:
            roots = {Path(path): _DIRECTORY / name for name, path in self.description.roots.items()}
            replacement = FileReplacement(
                roots, self.description, [UsedPaths(*item) for item in reports]
            )
            copies = replacement.replace_names()
        for rank, source, target in comm.bcast(copies):
            if rank == comm.rank:
                overwrite_file(source, target)
        comm.Barrier()
        if replacement:
            replacement.restore_directory_attributes()
        comm.Barrier()
