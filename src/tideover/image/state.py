"""What the handlers of one capture, or of one restore, share."""

import contextlib
import os
from collections.abc import Sequence
from dataclasses import dataclass, field

from tideover.image.call_queue import CallQueue
from tideover.image.contents import PagePlan
from tideover.image.context import ImageContext, RetainedMapping
from tideover.image.files import FileTable, RestoredFiles
from tideover.image.mapping_locks import needs_write_access, take_mapping_locks
from tideover.image.records import Image, SavedFile
from tideover.image.sections import PageSections
from tideover.tracing.queries import ProcessAnswers
from tideover.tracing.stopped import StoppedProcess, StoppedThread


@dataclass
class Inspection:
    context: ImageContext
    pages: PagePlan
    files: FileTable


@dataclass
class InspectedProcess:
    """`section` is the index of its rank in the group, and `label` names it in messages."""

    process: StoppedProcess
    section: int
    label: str
    answers: ProcessAnswers
    stat_fields: list[bytes]

    @property
    def pid(self) -> int:
        return self.process.pid

    @property
    def leader(self) -> StoppedThread:
        return self.process.leader


@dataclass
class Restoration:
    """`retained_mappings` has those of a `RetainedRoot`, by the pid that takes them over."""

    context: ImageContext
    image: Image
    sections: PageSections
    files: RestoredFiles
    calls: CallQueue
    retained_mappings: dict[int, list[RetainedMapping]] = field(default_factory=dict)
    _locked_indices: set[int] = field(default_factory=set)
    _locked_descriptors: dict[tuple[int, int], int] = field(default_factory=dict)

    def pass_files(self, thread: StoppedThread, sources: Sequence[tuple[int, int]]) -> None:
        """Replace the descriptors of the process of `thread` by each file's index with its flags.

        Processes may share these descriptions, so none may stay open.
        """
        with contextlib.ExitStack() as stack:
            descriptors = (self._borrow_file(*source, stack) for source in sources)
            entries = [(number, item, False) for number, item in enumerate(descriptors)]
            self.calls.replace_descriptors(thread, entries)

    def _borrow_file(self, index: int, flags: int, stack: contextlib.ExitStack) -> int:
        """The first description of a file gets its `mapping_locks`, and processes share it."""
        if (descriptor := self._locked_descriptors.get((index, flags))) is not None:
            return descriptor
        file = self.image.files[index]
        if (
            not isinstance(file, SavedFile)
            or not file.mapping_locks
            or index in self._locked_indices
        ):
            return self.files.borrow_file(index, flags, stack)
        self._locked_indices.add(index)
        access = os.O_RDWR if needs_write_access(file.mapping_locks) else flags
        descriptor = self.files.open_file(index, access)
        if len(self._locked_descriptors) < self.files.batch_size // 2:
            self._locked_descriptors[index, flags], stack = descriptor, self.files
        stack.callback(os.close, descriptor)
        take_mapping_locks(descriptor, file.mapping_locks)
        return descriptor
