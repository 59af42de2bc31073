"""What the handlers of one capture, or of one restore, share."""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field

from tideover.image.call_queue import CallQueue
from tideover.image.contents import PagePlan
from tideover.image.context import ImageContext, RetainedMapping
from tideover.image.files import FileTable, RestoredFiles
from tideover.image.records import Image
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

    def pass_files(self, thread: StoppedThread, sources: Sequence[tuple[int, int]]) -> None:
        """Replace the descriptors of the process of `thread` by each file's index with its flags.

        Processes may share these descriptions, so none may stay open.
        """
        with contextlib.ExitStack() as stack:
            descriptors = (self.files.borrow_file(*source, stack) for source in sources)
            entries = [(number, item, False) for number, item in enumerate(descriptors)]
            self.calls.replace_descriptors(thread, entries)
