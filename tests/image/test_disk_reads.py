"""A load reads scattered and repeated slots of the disk file in few requests."""

import errno
import mmap
import os
import pickle
import random
from array import array
from pathlib import Path

import pytest
from xxhash import xxh3_128_digest

from tideover.checkpoint.pages import ABSENT, PAGE_BYTES, ZERO_PAGE
from tideover.native.structures import Int64Array
from tideover.paging.kernel import restore_job
from tideover.paging.kernel.capture_writer import IndexArray
from tideover.paging.kernel.disk_reads import DISK_READS_BYTES
from tideover.paging.library import get_function
from tideover.paging.slots import DISK_SLOT
from tideover.support.libc import get_address

SLOT_COUNT = 5000


def count_read_calls():
    return int(Path("/proc/thread-self/io").read_text().split("syscr:")[1].split()[0])


def restore_in_child(path, slots):
    """Return the memory, the error and the count of reads. A slot of None is a zero page."""
    content = path.read_bytes()
    function = get_function(restore_job.restore_own_pages)
    descriptor = os.open(path, os.O_RDONLY)
    os.dup2(descriptor, restore_job.DISK_DESCRIPTOR)
    used = [slot or 0 for slot in slots]
    view = memoryview(content)
    digests = bytearray().join(
        xxh3_128_digest(view[slot * PAGE_BYTES : (slot + 1) * PAGE_BYTES]) for slot in used
    )
    locations = array("q", [DISK_SLOT | slot for slot in used])
    stored_indices = array("I", [ABSENT] * len(slots))
    sequence = array("I", [ZERO_PAGE if slot is None else at for at, slot in enumerate(slots)])
    memory, scratch = mmap.mmap(-1, len(slots) * PAGE_BYTES), mmap.mmap(-1, DISK_READS_BYTES)
    job = restore_job.RestoreJob.create()
    job.digest_count, job.digests = len(slots), get_address(digests)
    job.stored_indices = IndexArray(get_address(stored_indices))
    job.sequence = IndexArray(get_address(sequence))
    job.locations, job.scratch = Int64Array(get_address(locations)), get_address(scratch)
    run = array("q", [get_address(memory), len(slots), 0, restore_job.ZERO_CONTENT])
    start_count = count_read_calls()
    function(job, get_address(run), 1)
    return bytes(memory), job.error, count_read_calls() - start_count


def restore_pages(tmp_path, slots):
    """The restored process has the disk file as a fixed descriptor, so this forks."""
    content = random.Random(0).randbytes(SLOT_COUNT * PAGE_BYTES)
    (path := tmp_path / "disk").write_bytes(content)
    result = tmp_path / "result"
    if (pid := os.fork()) == 0:
        try:
            result.write_bytes(pickle.dumps(restore_in_child(path, slots)))
        finally:
            os._exit(0)
    os.waitpid(pid, 0)
    memory, error, read_count = pickle.loads(result.read_bytes())
    expected = b"".join(
        bytes(PAGE_BYTES) if slot is None else content[slot * PAGE_BYTES : (slot + 1) * PAGE_BYTES]
        for slot in slots
    )
    return memory == expected, error, read_count


LAYOUTS = {
    "adjacent": list(range(SLOT_COUNT)),
    "between zeros": [slot for index in range(2500) for slot in (index, None)],
    "every third": list(range(0, SLOT_COUNT, 3)),
    "repeated": [index % 7 * 700 for index in range(SLOT_COUNT)],
    "random": random.Random(1).choices([*range(SLOT_COUNT), None], k=SLOT_COUNT),
}


@pytest.mark.parametrize("name", LAYOUTS)
def test_pages_are_exact_and_take_few_reads(tmp_path, name):
    is_exact, error, read_count = restore_pages(tmp_path, LAYOUTS[name])
    assert (is_exact, error) == (True, 0)
    assert read_count <= 70


def test_slot_beyond_the_end_is_an_error(tmp_path):
    assert restore_pages(tmp_path, [0, SLOT_COUNT - 1, SLOT_COUNT])[1] == -errno.EIO
