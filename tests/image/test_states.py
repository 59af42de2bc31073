"""Generated process states, also at their limits, are the same after a capture and a restore.

More seeds: `python -m tests.image.stress "states generated SEED"`.
"""

import msgspec
import pytest

from tests.image import corpus
from tests.image.driver import run_plan
from tideover.image import records

pytestmark = pytest.mark.usefixtures("kernel_support")


def check_states(programs, directory, **options):
    programs = [f"states {program}" for program in programs]
    plan = corpus.create_plan(
        programs, directory, captures_per_step=1, restore_interval=1, **options
    )
    result = run_plan(plan)
    corpus.check_result(result, corpus.run_uninterrupted(plan))
    return result


@pytest.mark.parametrize("seed", range(3))
def test_generated_states_are_exact(seed, tmp_path):
    programs = [f"generated {3 * seed + rank}" for rank in range(3)]
    options = ({}, {"has_user_namespace": True}, {"descriptor_limit": 512})[seed % 3]
    assert check_states(programs, tmp_path, seed=seed, **options).restore_count > 0


@pytest.mark.parametrize(
    "feature", ["protected_part", "unlinked_mapping", "descriptors", "epoll", "semaphores"]
)
def test_states_of_one_kind_are_exact(feature, tmp_path):
    assert check_states([f"generated 0 {feature}"], tmp_path).restore_count > 0


@pytest.mark.parametrize(
    "feature",
    ["partly_mapped_file", "mapping_locks", "spliced_pipe", "memory_policy", "stack_limit"],
)
def test_states_of_one_kind_are_exact_without_privileges(feature, tmp_path):
    result = check_states([f"generated 0 {feature}"], tmp_path, has_user_namespace=True)
    assert result.restore_count > 0


@pytest.mark.parametrize("has_file_server", [False, True])
def test_executable_without_its_mode_bits_is_restored(has_file_server, tmp_path):
    result = check_states(["single unexecutable_child"], tmp_path, has_file_server=has_file_server)
    assert result.restore_count > 0


@pytest.mark.parametrize("has_file_server", [False, True])
def test_cut_waits_while_a_path_is_too_long(has_file_server, tmp_path):
    result = check_states(["long_path"], tmp_path, has_file_server=has_file_server)
    assert any("PATH_MAX" in reason for reason in result.retry_reasons)


@pytest.mark.xfail(strict=True, reason="RANK-113: the kernel hides the order of drained targets")
def test_drained_epoll_targets_keep_their_order(tmp_path):
    check_states(["drained_targets"], tmp_path)


def remove_new_fields(plan, metadata):
    """Return the image as the first release of its format has stored it."""
    image = records.decode_image(metadata)
    for state in (process.state for process in image.processes if process.state):
        state.runtime_descriptor_count = None
        areas = state.address_space.areas
        areas[:] = [
            msgspec.structs.replace(area, flags=[flag for flag in area.flags if flag != "ac"])
            for area in areas
        ]
    return records.encode_image(image)


@pytest.mark.parametrize("edit_image", [None, remove_new_fields])
def test_adjacent_arrays_may_exceed_the_memory(edit_image, tmp_path):
    assert (
        check_states(["single sparse_arrays 1"], tmp_path, edit_image=edit_image).restore_count > 0
    )


@pytest.mark.parametrize("program", ["single descriptors 100", "single shared_mappings 300"])
def test_ranks_together_may_exceed_the_descriptor_limit(program, tmp_path):
    assert check_states([program] * 4, tmp_path, descriptor_limit=256).restore_count > 0


def test_more_unlinked_files_than_a_batch_are_restored_in_a_user_namespace(tmp_path):
    result = check_states(["single shared_mappings 1100"], tmp_path, has_user_namespace=True)
    assert result.restore_count > 0


def test_finished_listing_of_the_descriptors_stays_finished(tmp_path):
    assert check_states(["finished_listing"], tmp_path).restore_count > 0


def test_process_with_one_free_descriptor_is_restored(tmp_path):
    assert check_states(["full_table 1"], tmp_path, descriptor_limit=256).restore_count > 0


def test_cut_waits_while_no_descriptor_of_the_node_is_free(tmp_path):
    result = check_states(["full_table 0"], tmp_path, descriptor_limit=256)
    assert any("uses 256 descriptors" in reason for reason in result.retry_reasons)
