"""Recreates the process trees of an image in a new sandbox."""

from collections.abc import Sequence

from tideover.filesystem.references import finish_restore
from tideover.image import arch, system_v
from tideover.image.attributes import restore_attributes, restore_restrictions
from tideover.image.contents import PageSections
from tideover.image.context import ImageContext
from tideover.image.descriptors.table import restore_descriptors
from tideover.image.directories import restore_directories
from tideover.image.errors import RestoreError
from tideover.image.files import RestoredFiles
from tideover.image.hierarchy import restore_hierarchy, write_last_pid
from tideover.image.memory import lock_memory, map_address_space
from tideover.image.page_restore import MappedSpace, write_pages
from tideover.image.records import ProcessState, decode_image
from tideover.image.signal_frames import adapt_signal_frames
from tideover.image.signals import restore_signals
from tideover.image.state import Restoration
from tideover.image.threads import restore_thread
from tideover.image.transfer import DescriptorChannel
from tideover.paging.page_files import PageFiles
from tideover.tracing.stopped import StoppedProcess


def restore_trees(
    context: ImageContext,
    metadata: bytes | memoryview,
    page_sections: Sequence[memoryview],
    page_files: PageFiles | None = None,
) -> list[int | None]:
    """Return the pid of each rank, or None if it had exited. The trees are frozen until the thaw.

    After an exception the sandbox is unusable, and no restored process has run.

    Raises:
        RestoreError: This node cannot continue the image.
        CorruptDataError: `metadata` or a section is invalid.
    """
    image, sections = decode_image(metadata), PageSections(page_sections, page_files)
    if image.architecture != arch.ARCHITECTURE:
        raise RestoreError(f"the image is for {image.architecture}, not for {arch.ARCHITECTURE}")
    with (
        RestoredFiles(context, image.files, sections) as files,
        DescriptorChannel(context.first_runtime_descriptor) as channel,
    ):
        files.verify_host_files()
        processes = _restore_image(Restoration(context, image, sections, files, channel))
    if context.has_file_server:
        finish_restore()
    context.tracer.restore_state(image.tracer_state, context.saved_directories[-1])
    for process, state in processes:
        restore_restrictions(process, state.attributes)
    write_last_pid(image.last_pid)
    return image.root_pids


def _restore_image(restoration: Restoration) -> list[tuple[StoppedProcess, ProcessState]]:
    image = restoration.image
    created = restore_hierarchy(restoration)
    processes = [(created[item.pid], item.state) for item in image.processes if item.state]
    restore_directories(image.links, restoration.files)
    system_v.restore_objects(image.system_v, restoration.sections)
    spaces = []
    for process, state in processes:
        restore_attributes(process, state.attributes, restoration)
        kept_ranges = map_address_space(process, state.address_space, restoration)
        spaces.append(MappedSpace(process, state.address_space.areas, kept_ranges))
    restoration.context.kept_page_count = write_pages(spaces, restoration.sections)
    for process, state in processes:
        lock_memory(process, state.address_space)
    system_v.remove_marked_segments(image.system_v)
    tables = [(process.leader, state.descriptors) for process, state in processes]
    restore_descriptors(tables, restoration)
    restoration.files.restore_attributes()
    for process, state in processes:
        for thread in state.threads:
            restore_thread(process.threads[thread.tid], thread, image)
        adapt_signal_frames(process, state, image)
        restore_signals(process, state.signals)
    return processes
