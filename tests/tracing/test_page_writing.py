"""A frozen process hashes its own pages, and copies those that the previous capture lacks."""

import errno
import random
import zlib
from pathlib import Path

import pytest

from tideover.checkpoint.pages import PAGE_BYTES
from tideover.paging.slots import DISK_SLOT
from tideover.support import procfs

PAGE_COUNT = 4000
# The interpreter's own changes between two captures, and the pages before the first anchor.
MAX_OTHER_COUNT = 400


def start_program(driver, page_count=PAGE_COUNT, set_up=""):
    """Return the address of its random pages, which follow as many untouched ones."""
    driver.start_expressions(f"""
        import ctypes, mmap, random, resource, threading, zlib
        size = {page_count * PAGE_BYTES}
        memory = mmap.mmap(-1, 2 * size, mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_NOHUGEPAGE)
        memory[size:] = random.Random(1).randbytes(size)
        address = ctypes.addressof(ctypes.c_char.from_buffer(memory)) + size
        libc, pointer = ctypes.CDLL(None, use_errno=True), ctypes.c_void_p
        def write_pages(start, stop, step=1):
            for index in range(start, stop, step):
                memory[size + index * 4096 : size + index * 4096 + 4] = os.urandom(4)
        {set_up}
    """)
    return driver.evaluate("address")


def create_expected_data(page_count=PAGE_COUNT):
    return random.Random(1).randbytes(page_count * PAGE_BYTES)


def capture_range(driver, address, page_count=PAGE_COUNT, extents=None):
    """Return the captured bytes, the count of copied pages, and whether the process wrote them."""
    driver.call("freeze")
    try:
        return driver.call("capture_range", address, page_count, extents)
    finally:
        driver.call("thaw")


def describe_process(driver):
    (process,) = driver.list_ranks()
    driver.wait_until_blocked(1)
    return procfs.list_descriptors(process.pid), Path(f"/proc/{process.pid}/maps").read_text()


def test_only_changed_pages_are_copied(driver):
    address = start_program(driver)
    data, copied_count, is_own_work = capture_range(driver, address)
    assert (data, is_own_work) == (create_expected_data(), True)
    assert copied_count > PAGE_COUNT
    driver.evaluate(f"write_pages(0, {PAGE_COUNT}, 2)")
    expected_description = describe_process(driver)

    data, copied_count, _ = capture_range(driver, address)

    assert describe_process(driver) == expected_description
    assert zlib.crc32(data) == driver.evaluate("zlib.crc32(memory[size:])")
    assert PAGE_COUNT // 2 <= copied_count < PAGE_COUNT // 2 + MAX_OTHER_COUNT


def test_pages_that_have_moved_in_the_section_are_not_copied(driver):
    address = start_program(driver)
    capture_range(driver, address)
    driver.evaluate("write_pages(-101, 0)")

    data, copied_count, _ = capture_range(driver, address)

    assert data == create_expected_data()
    assert 101 <= copied_count < 101 + MAX_OTHER_COUNT


def test_pages_go_to_small_extents_in_memory_and_on_disk(driver):
    address, generator = start_program(driver), random.Random(2)
    extents = [
        (DISK_SLOT * generator.randrange(2) + 700 * index, generator.choice((1, 7, 512)))
        for index in range(200)
    ]
    assert capture_range(driver, address, extents=extents)[0] == create_expected_data()


def test_capture_can_be_repeated_after_a_lack_of_slots(driver):
    address = start_program(driver)
    capture_range(driver, address)
    driver.evaluate(f"write_pages(0, {PAGE_COUNT})")
    expected_description = describe_process(driver)

    with pytest.raises(OSError, match="cannot store the pages") as error:
        capture_range(driver, address, extents=[(0, 512)])

    assert error.value.errno == errno.ENOSPC
    assert describe_process(driver) == expected_description
    data = capture_range(driver, address)[0]
    assert zlib.crc32(data) == driver.evaluate("zlib.crc32(memory[size:])")


def test_threads_share_the_pages_of_a_large_process(driver):
    start_threads = "for _ in range(3): threading.Thread(target=signal.pause, daemon=True).start()"
    address = start_program(driver, 20_000, start_threads)
    data, _, is_own_work = capture_range(driver, address, 20_000)
    assert (data, is_own_work) == (create_expected_data(20_000), True)
    assert capture_range(driver, address, 1)[1] < MAX_OTHER_COUNT


@pytest.mark.parametrize(
    ("name", "limit"), [("NOFILE", 3), ("NOFILE", 7), ("FSIZE", 1 << 20), ("AS", 1 << 20)]
)
def test_supervisor_writes_the_pages_of_a_process_at_its_limit(driver, name, limit):
    address = start_program(driver)
    capture_range(driver, address)
    driver.evaluate(f"resource.setrlimit(resource.RLIMIT_{name}, ({limit}, {limit}))")
    expected_description = describe_process(driver)

    data, _, is_own_work = capture_range(driver, address)

    assert (data, is_own_work) == (create_expected_data(), False)
    assert describe_process(driver) == expected_description


def test_mapping_that_grows_after_captures_stays_one_mapping(driver):
    """mremap(2) fails across two mappings, which a registration with userfaultfd would leave."""
    start_program(driver, 1)
    driver.evaluate("setattr(libc.mmap, 'restype', ctypes.c_long)")
    driver.evaluate("setattr(libc.mremap, 'restype', ctypes.c_long)")
    address = driver.evaluate("libc.mmap(None, 4 << 20, 0, 0x22, -1, pointer(0))")
    for start, size in ((address, 2 << 20), (address + (2 << 20), 1 << 20)):
        assert driver.evaluate(f"libc.mprotect(pointer({start}), {size}, 3)") == 0
        driver.evaluate(f"ctypes.memset({start}, 1, {size})")
        for _ in range(2):
            capture_range(driver, address, 1)
    assert driver.evaluate(f"libc.mremap(pointer({address}), 3 << 20, 8 << 20, 1)") != -1
