"""Recreates the process trees of an image in a new sandbox."""

from tideover.filesystem.references import finish_restore
from tideover.image import arch, system_v
from tideover.image.attributes import raise_soft_limits, restore_attributes, restore_restrictions
from tideover.image.call_queue import CallQueue
from tideover.image.context import ImageContext
from tideover.image.descriptor_budget import compute_batch_size
from tideover.image.descriptors.installation import restore_descriptors
from tideover.image.directories import restore_directories
from tideover.image.errors import RestoreError
from tideover.image.files import RestoredFiles
from tideover.image.hierarchy import restore_hierarchy, write_last_pid
from tideover.image.memory import add_final_calls, map_address_space, replace_split_areas
from tideover.image.page_restore import MappedSpace, iterate_indirect_runs, restore_pages
from tideover.image.records import ProcessState, decode_image
from tideover.image.sections import PageSections
from tideover.image.signal_frames import adapt_signal_frames
from tideover.image.signals import restore_signals
from tideover.image.state import Restoration
from tideover.image.threads import restore_thread
from tideover.tracing.stopped import StoppedProcess


def restore_trees(
    context: ImageContext, metadata: bytes | memoryview, sections: PageSections
) -> list[int | None]:
    """Return the pid of each rank, or None if it had exited. The trees are frozen until the thaw.

    After an exception the sandbox is unusable, and no restored process has run.

    Raises:
        RestoreError: This node cannot continue the image.
        CorruptDataError: `metadata` or a section is invalid.
    """
    image = decode_image(metadata)
    if image.architecture != arch.ARCHITECTURE:
        raise RestoreError(f"the image is for {image.architecture}, not for {arch.ARCHITECTURE}")
    with (
        RestoredFiles(context, image.files, sections, compute_batch_size(image)) as files,
        CallQueue() as calls,
    ):
        files.verify_host_files()
        processes = _restore_image(Restoration(context, image, sections, files, calls))
    if context.has_file_server:
        finish_restore()
    context.tracer.restore_state(image.tracer_state, context.saved_directories[-1])
    for process, state in processes:
        restore_restrictions(process, state)
    write_last_pid(image.last_pid)
    return image.root_pids


def _restore_image(restoration: Restoration) -> list[tuple[StoppedProcess, ProcessState]]:
    image, calls = restoration.image, restoration.calls
    restoration.sections.request_runs(iterate_indirect_runs(image))
    system_v.restore_objects(image.system_v, restoration.sections)
    created = restore_hierarchy(restoration)
    processes = [(created[item.pid], item.state) for item in image.processes if item.state]
    restore_directories(image.links, restoration.files)
    for process, _ in processes:
        raise_soft_limits(process)
    calls.open_channels([process for process, _ in processes], restoration.files.batch_size)
    _restore_memory(processes, restoration)
    system_v.remove_marked_segments(image.system_v)
    tables = [(process.leader, state.descriptors) for process, state in processes]
    restore_descriptors(tables, restoration)
    restoration.files.restore_attributes()
    for process, state in processes:
        adapt_signal_frames(process, state, image)
        for thread in reversed(state.threads):  # The leader's batch continues below.
            restore_thread(process.threads[thread.tid], thread, restoration)
        restore_signals(process, state.signals, calls)
    calls.run()
    return processes


def _restore_memory(
    processes: list[tuple[StoppedProcess, ProcessState]], restoration: Restoration
) -> None:
    spaces = []
    for process, state in processes:
        restore_attributes(process, state.attributes, restoration)
        kept_ranges = map_address_space(process, state.address_space, restoration)
        spaces.append(MappedSpace(process, state.address_space.areas, kept_ranges))
    restoration.calls.run()
    for space in spaces:
        replace_split_areas(*space)
    restoration.context.kept_page_count = restore_pages(spaces, restoration)
    for process, state in processes:
        add_final_calls(restoration.calls.get_batch(process.leader), state.address_space)
