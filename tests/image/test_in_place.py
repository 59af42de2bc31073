"""A restore keeps the pages of an earlier sandbox's ranks, and nothing else of theirs."""

import functools
import mmap
import shlex

import pytest

from tests.image import corpus
from tests.image.driver import MADV_GUARD_INSTALL, run_plan
from tideover.support import procfs
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CONTROL_ADDRESSES, CallBatch

pytestmark = pytest.mark.usefixtures("kernel_support")

# As in programs/retention.py.
AREA_ADDRESS, PART_BYTES = 0x2000_0000_0000, 8 << 20
PART_PAGE_COUNT = PART_BYTES // PAGE_SIZE
NEW_MAPPING = (
    mmap.PROT_READ | mmap.PROT_WRITE,
    mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x10,
    -1,
    0,
)
MREMAP_TO_ADDRESS, MCL_FUTURE, MEMBARRIER_REGISTRATION = 3, 2, 16
PR_SET_DUMPABLE, PR_SET_THP_DISABLE = 4, 41

# What the earlier process does, and whether the next one must keep the first part of the area.
CHANGES = {
    "lazy free": ([(Call.MADVISE, AREA_ADDRESS, PART_BYTES, mmap.MADV_FREE)], True),
    "written zeros and holes": (
        [(Call.GETRANDOM, AREA_ADDRESS + PART_BYTES, 2 * PART_BYTES, 0)],
        True,
    ),
    "guard": ([(Call.MADVISE, AREA_ADDRESS + PAGE_SIZE, PAGE_SIZE, MADV_GUARD_INSTALL)], False),
    "shorter": (
        [
            (Call.MUNMAP, AREA_ADDRESS, PAGE_SIZE),
            (Call.MUNMAP, AREA_ADDRESS + PART_BYTES, PART_BYTES),
        ],
        True,
    ),
    "longer": ([(Call.MMAP, AREA_ADDRESS - PART_BYTES, PART_BYTES, *NEW_MAPPING)], True),
    "settings": (
        [
            (Call.MLOCKALL, MCL_FUTURE),
            (Call.PRCTL, PR_SET_DUMPABLE, 0),
            (Call.PRCTL, PR_SET_THP_DISABLE, 1),
        ],
        True,
    ),
    "advice": ([(Call.MADVISE, AREA_ADDRESS, 3 * PART_BYTES, mmap.MADV_DONTFORK)], False),
    "moved": (
        [
            (Call.MUNMAP, AREA_ADDRESS + PART_BYTES, 2 * PART_BYTES),
            (
                Call.MREMAP,
                AREA_ADDRESS,
                PART_BYTES,
                PART_BYTES,
                MREMAP_TO_ADDRESS,
                AREA_ADDRESS + PART_BYTES,
            ),
        ],
        False,
    ),
    "barrier": ([(Call.MEMBARRIER, MEMBARRIER_REGISTRATION)], False),
}


def run_calls(calls, processes):
    for process in processes.values():
        batch = CallBatch()
        for call in calls:
            batch.add_call(*call)
        process.leader.run_batch(batch, check=False)


def unmap_vdso(processes):
    for process in processes.values():
        addresses = procfs.find_vdso(process.pid)
        process.leader.run_system_call(Call.MUNMAP, addresses.start, len(addresses))


def unmap_control_area(processes):
    for process in processes.values():
        process.leader.run_system_call(Call.MUNMAP, CONTROL_ADDRESSES.start, len(CONTROL_ADDRESSES))


def run_in_place(program, directory, wrapper=None, **options):
    """Check the output, and return the count of the pages that the last restores have kept."""
    plan = corpus.create_plan(
        [program], directory, captures_per_step=1, restore_interval=1, in_place_share=1, **options
    )
    if wrapper:
        plan.commands = [["sh", "-c", wrapper.format(shlex.join(plan.commands[0]))]]
    result = run_plan(plan)
    corpus.check_result(result, corpus.run_uninterrupted(plan))
    assert result.restore_count >= 4
    return result.kept_page_counts[2:]


@pytest.mark.parametrize("name", CHANGES)
def test_restore_undoes_a_change_of_the_address_space(name, tmp_path):
    calls, is_kept = CHANGES[name]
    change = functools.partial(run_calls, calls)
    kept_counts = run_in_place("retention observer", tmp_path, change_memory=change)
    assert max(kept_counts) >= PART_PAGE_COUNT * is_kept


@pytest.mark.parametrize("change", [unmap_vdso, unmap_control_area])
def test_unusable_address_space_is_replaced(change, tmp_path):
    run_in_place("retention observer", tmp_path, change_memory=change)


def test_program_below_wrapper_scripts_keeps_its_pages_in_a_user_namespace(tmp_path):
    options = {"has_user_namespace": True, "change_memory": functools.partial(run_calls, [])}
    wrapper = "sleep 100 & ({}; true); kill $!"
    assert max(run_in_place("retention observer", tmp_path, wrapper, **options)) >= PART_PAGE_COUNT


@pytest.mark.parametrize("method", ["exit", "exec", "SIGTERM", "SIGKILL"])
def test_no_mapping_outlasts_its_process(method, tmp_path):
    change = functools.partial(run_calls, [])
    kept_counts = run_in_place(f"retention ending_child {method}", tmp_path, change_memory=change)
    assert max(kept_counts) >= PART_PAGE_COUNT
