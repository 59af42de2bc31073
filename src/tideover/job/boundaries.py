"""What a protected rank does between steps."""

import contextlib
import gc
import os
import time
from collections.abc import Callable
from typing import Any

import msgspec

from tideover.errors import ProgramError
from tideover.job import records
from tideover.job.attributes import Attributes
from tideover.job.discards import Discards
from tideover.job.file_changes import InitialFiles
from tideover.job.generators import encode_generators
from tideover.job.index import index_value
from tideover.job.steps import StepCounter
from tideover.job.variables import Variables, compute_state_digest
from tideover.protocol.steps import Stage

MAX_NAME_COUNT = 20


class Boundaries:
    """Marks the steps. Where a checkpoint is due, the rank waits with its state's index in a file.

    Attributes:
        variables: Or why they cannot be listed.
        is_until_active: `until` has changed the state.
    """

    def __init__(
        self, comm: Any, state: object, functions: dict[str, object], discards: Discards
    ) -> None:
        self.variables: Variables | str
        self._attributes: Attributes | None = None
        try:
            self.variables = Variables(state, functions)
            if self.variables.has_state_dicts:
                self._attributes = Attributes(state)
            self._files = InitialFiles(self.variables.has_object)
        except Exception as error:  # A restore needs no variables, so the job goes on.
            self.variables = _describe_error(error)
        self.is_until_active = False
        self._state, self._discards, self._counter = state, discards, StepCounter()
        self._index_path = records.INDEX_PATH.format(rank=comm.rank)
        self._start_time_ns = time.time_ns()
        comm.Barrier()

    def note_import(self) -> None:
        """An import has opened some of set-up's descriptors again."""
        self._files.update_identities()

    def mark_step(self, stage: Stage, step: int, *, has_called_until: bool = False) -> None:
        """Return once the rank may go on."""
        if not isinstance(self.variables, str):
            self._files.note_step(step)
        if not self._counter.set_step(stage, step):
            return
        kept: list[object] = []
        with contextlib.ExitStack() as cleanup:
            if gc.isenabled():  # A collection would run the program's finalizers early.
                gc.disable()
                cleanup.callback(gc.enable)
            with contextlib.suppress(OSError):  # Without the file, only an export fails.
                self._write_index(self._create_index(step, has_called_until, kept))
                cleanup.callback(os.unlink, self._index_path)
            self._counter.wait_at_boundary()
            kept.clear()

    def _write_index(self, index: records.StateIndex) -> None:
        with open(temporary_path := f"{self._index_path}.new", "wb") as file:
            file.write(msgspec.msgpack.encode(index))
        os.rename(temporary_path, self._index_path)

    def _create_index(
        self, step: int, has_called_until: bool, kept: list[object]
    ) -> records.StateIndex:
        record = records.RankRecord(self._start_time_ns)
        index = records.StateIndex(records.FORMAT_VERSION, os.getpid(), step, "", None, record)
        variables = self.variables
        try:
            origins = None if isinstance(variables, str) else variables.get_labels()
            index.state = index_value(self._state, origins, kept)
            if isinstance(variables, str):
                raise ProgramError(variables)
            changes = variables.find_changes(self._discards.ranges)
            if not isinstance(scratch := index_value(changes.scratch_arrays, origins, kept), str):
                index.scratch = scratch
            record.changed_names = changes.names[:MAX_NAME_COUNT]
            if has_called_until and self.is_until_active:
                record.changed_names.append("state, in the last call of until")
            if self._attributes:
                record.changed_attributes = self._attributes.find_changes()
            record.outside_labels = list(changes.former_entries)
            record.generators = encode_generators()
            record.open_files, names = self._files.find_changes()
            record.changed_names += names[:MAX_NAME_COUNT]
            record.may_have_read_stdin = self._files.may_have_read_stdin()
        except Exception as error:  # The timing of a checkpoint must not decide on a failure.
            record.obstacle = _describe_error(error)
            index.state = index.state or record.obstacle
        return index

    def check_until(self, until: Callable[[], object]) -> object:
        """Call `until`, and note whether that changes the state."""
        before = None
        with contextlib.suppress(Exception):
            before = compute_state_digest(self._state)
        result = until()
        with contextlib.suppress(Exception):
            self.is_until_active |= compute_state_digest(self._state) != before
        return result


def _describe_error(error: Exception) -> str:
    return str(error) if isinstance(error, ProgramError) else f"{type(error).__name__}: {error}"
