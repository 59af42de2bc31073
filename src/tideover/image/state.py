"""What the handlers of one capture, or of one restore, share."""

import os
from dataclasses import dataclass

from tideover.image.contents import PagePlan, PageSections
from tideover.image.context import ImageContext
from tideover.image.files import FileTable, RestoredFiles
from tideover.image.records import Image
from tideover.image.transfer import DescriptorChannel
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
    context: ImageContext
    image: Image
    sections: PageSections
    files: RestoredFiles
    channel: DescriptorChannel

    def pass_file(self, thread: StoppedThread, index: int, flags: int) -> None:
        """Make the file `index` descriptor 0 in the process of `thread`, and close the others."""
        descriptor = self.files.open_file(index, flags)
        try:
            self.channel.replace_descriptors(thread, [(0, descriptor, False)])
        finally:
            os.close(descriptor)
