"""Each program gives the output of an uninterrupted run through captures and restores."""

import dataclasses
import os
import signal

import msgspec
import pytest

from tests.image import corpus
from tests.image.driver import run_plan
from tideover.image import records
from tideover.support import procfs
from tideover.support.architecture import IS_AARCH64

pytestmark = pytest.mark.usefixtures("kernel_support")


def check_exactness(programs, directory, **options):
    plan = corpus.create_plan(programs, directory, **options)
    result = run_plan(plan)
    corpus.check_result(result, corpus.run_uninterrupted(plan))
    assert result.restore_count > 0


@pytest.mark.parametrize("program", corpus.PROGRAMS)
def test_program_is_exact(program, tmp_path):
    check_exactness([program], tmp_path)


@pytest.mark.parametrize("program", corpus.MOUNT_PROGRAMS)
def test_program_is_exact_on_the_file_server(program, tmp_path):
    check_exactness([program], tmp_path, has_file_server=True)


def test_several_ranks_are_exact_in_a_user_namespace(tmp_path):
    programs = ["memory memory_files", "memory system_v", "descriptors unix_sockets", "files paths"]
    check_exactness(
        [*programs, "processes undumpable", "threads.c"], tmp_path, has_user_namespace=True
    )


def test_ranks_that_have_exited_stay_exited(tmp_path):
    plan = corpus.create_plan(["processes signals"], tmp_path, restore_interval=1)
    plan.commands = [["echo", "first"], *plan.commands, ["sh", "-c", "read line; echo third"]]
    corpus.check_result(run_plan(plan), corpus.run_uninterrupted(plan))


def replace_kernel(plan, metadata):
    """Return the image of a node with another vDSO."""
    image = records.decode_image(metadata)
    for state in (process.state for process in image.processes if process.state):
        state.address_space.vdso.parts = state.address_space.vdso.parts[1:]
    return records.encode_image(image)


def replace_kernel_and_processor(plan, metadata):
    """Like `replace_kernel`, and with other offsets in the XSAVE area."""
    image, shift = records.decode_image(replace_kernel(plan, metadata)), 192
    image.register_layout = {
        component: (offset + shift, size)
        for component, (offset, size) in image.register_layout.items()
    }
    for state in (process.state for process in image.processes if process.state):
        for thread in state.threads:
            data = thread.context.extended_state
            data = data[:576] + b"\xff" * shift + data[576:]
            thread.context = msgspec.structs.replace(thread.context, extended_state=data)
    return records.encode_image(image)


def test_restore_adapts_to_another_vdso_and_register_layout(tmp_path):
    programs = ["processes clock_loop", "memory memory_files", "threads.c"]
    edit_image = replace_kernel if IS_AARCH64 else replace_kernel_and_processor
    check_exactness(programs, tmp_path, edit_image=edit_image)


def add_register_component(plan, metadata):
    image = records.decode_image(metadata)
    image.register_layout[40] = (1 << 14, 64)
    return records.encode_image(image)


def test_running_signal_handler_returns_with_converted_registers(tmp_path):
    """On AArch64 it returns through the vDSO instead."""
    edit_image = replace_kernel if IS_AARCH64 else add_register_component
    check_exactness(["handler.c"], tmp_path, edit_image=edit_image)


def check_signal_queue(plan, processes):
    for process in processes.values():
        numbers = [info[0] for info in process.leader.read_pending_signals(True)]
        assert numbers.count(signal.SIGRTMIN) <= 1


def test_periodic_timer_has_at_most_one_queued_signal(tmp_path):
    options = {"restore_interval": 1, "prepare_capture": check_signal_queue}
    check_exactness(["processes timers"], tmp_path, **options)


def replace_mapped_file(plan, processes):
    """Replace the file as a package manager does, once it is mapped."""
    directory = plan.directory_descriptor
    for pid in processes:
        if any(mapping.name.endswith(b"/table") for mapping in procfs.read_mappings(pid)):
            os.replace("update", "table", src_dir_fd=directory, dst_dir_fd=directory)


def test_mapped_file_that_the_host_has_replaced_is_in_the_image(tmp_path):
    (tmp_path / "table").write_bytes(b"first")
    (tmp_path / "update").write_bytes(b"other")
    program = f"files host_mapping {tmp_path / 'table'}"
    plan = corpus.create_plan([program], tmp_path, restore_interval=1, captures_per_step=1)
    result = run_plan(dataclasses.replace(plan, prepare_capture=replace_mapped_file))
    assert (result.error, result.outputs) == (None, [b"b'first'\n" * 6])
    assert (tmp_path / "table").read_bytes() == b"other"


def test_equal_pages_are_stored_once(tmp_path):
    plan = corpus.create_plan(["memory repeated_pages"], tmp_path, captures_per_step=1)
    result = run_plan(dataclasses.replace(plan, restore_interval=1))
    corpus.check_result(result, corpus.run_uninterrupted(plan))
    assert result.max_section_bytes < 32 << 20
