"""FIELD-14: the run directory reports holes, and never one that has a written byte."""

import random

import pytest

MIB = 1 << 20
LIST_DATA = """
def list_data(descriptor):
    ranges, end = [], 0
    while True:
        try:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == 6, error
            return ranges
        ranges.append((start, end := os.lseek(descriptor, start, os.SEEK_HOLE)))
"""


@pytest.fixture(params=[False, True], ids=["new kernel", "old kernel"])
def is_old_kernel(request):
    return request.param


def open_file(group, path="field"):
    group.run(LIST_DATA)
    group.run("descriptor = os.open(path, os.O_RDWR | os.O_CREAT)", path=path)


def list_data(group):
    return list(map(tuple, group.run("list_data(descriptor)")))


def count_allocated_bytes(group):
    return group.run("512 * os.fstat(descriptor).st_blocks")


def test_record_behind_a_hole(job):
    for group in range(2):
        open_file(job[group])
    job[0].run(f"os.pwrite(descriptor, b'record', {32 * MIB})")
    for group in range(2):
        assert count_allocated_bytes(job[group]) == 512
        assert list_data(job[group]) == [(32 * MIB, 32 * MIB + 6)]


def test_file_without_data_has_a_block_and_an_allocated_one_has_all(job):
    open_file(job[0])
    job[0].run(f"os.ftruncate(descriptor, {1 << 45})")
    assert (count_allocated_bytes(job[0]), list_data(job[0])) == (MIB, [])
    job[0].run(f"os.ftruncate(descriptor, 0); os.posix_fallocate(descriptor, 0, {40 * MIB})")
    assert count_allocated_bytes(job[0]) == 40 * MIB


def test_input_is_data(job):
    open_file(job[1], "input")
    size = job[1].run("os.fstat(descriptor).st_size")
    assert list_data(job[1]) == [(0, size)]
    job[1].run(f"os.pwrite(descriptor, b'1', {5 * MIB})")
    assert list_data(job[1]) == [(0, MIB), (5 * MIB, 5 * MIB + 1)]


@pytest.mark.parametrize("reader", [0, 1])
def test_dirty_page_of_a_mapping_is_data(job, reader):
    open_file(job[0])
    job[0].run(f"os.ftruncate(descriptor, {64 * MIB}); mapping = mmap.mmap(descriptor, 0)")
    job[0].run(f"mapping[{40 * MIB}] = 1")
    if reader:
        job[1].run(LIST_DATA)
        # An old kernel takes an open for reading as a second mapping.
        job[1].run("descriptor = os.open('field', os.O_WRONLY)")
    assert list_data(job[reader]) == [(40 * MIB, 41 * MIB)]


def test_ranges_are_the_written_blocks_of_all_groups(job):
    """Runs of small writes are leased, so only their writers have them."""
    generator, blocks, size = random.Random(0), set(), 200 * MIB
    for group in range(3):
        open_file(job[group])
    job[0].run(f"os.ftruncate(descriptor, {size})")
    for _ in range(40):
        offset = generator.randrange(1, 199) * MIB - generator.choice([100, 1000, 50_000])
        source = "for i in range(40): os.pwrite(descriptor, b'x' * 50, offset + 50 * i)"
        job[generator.randrange(3)].run(source, offset=offset)
        blocks |= {offset // MIB, (offset + 1999) // MIB}
        reader = job[generator.randrange(3)]
        ranges = list_data(reader)
        assert {i for start, end in ranges for i in range(start // MIB, end // MIB)} == blocks
        assert len(blocks) * MIB <= count_allocated_bytes(reader) <= size
