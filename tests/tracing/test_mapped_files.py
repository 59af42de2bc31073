"""What a restore still loses of a file that a mapping keeps open."""

import pytest

SET_UP = """
    import fcntl, mmap
    descriptor = os.open("/dev/shm/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"a" * 2 * mmap.PAGESIZE)
    def map_page(flags):
        return call_kernel(Call.MMAP, 0, mmap.PAGESIZE, mmap.PROT_READ, flags, descriptor, 0)
"""


@pytest.mark.xfail(strict=True, reason="RANK-209: a mapping's description is not known")
def test_mapping_keeps_the_lock_of_a_descriptor_that_is_closed_after_a_restore(driver):
    driver.start_expressions(SET_UP)
    driver.evaluate("fcntl.flock(descriptor, fcntl.LOCK_EX), map_page(mmap.MAP_SHARED)")
    driver.restore()
    driver.evaluate("os.close(descriptor)")
    arguments = "os.open('/dev/shm/file', os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB"
    assert driver.evaluate(f"call_kernel(Call.FLOCK, {arguments})") < 0


@pytest.mark.xfail(strict=True, reason="RANK-209: a private mapping cannot be copied")
def test_private_mapping_of_a_removed_file_can_grow(driver):
    driver.start_expressions(SET_UP)
    address = driver.evaluate("map_page(mmap.MAP_PRIVATE)")
    driver.evaluate("os.close(descriptor), os.unlink('/dev/shm/file')")
    driver.restore()
    arguments = f"{address}, mmap.PAGESIZE, 2 * mmap.PAGESIZE, 1"
    address = driver.evaluate(f"call_kernel(Call.MREMAP, {arguments})")
    # 22 is MADV_POPULATE_READ, which fails where an access would raise SIGBUS.
    assert driver.evaluate(f"call_kernel(Call.MADVISE, {address}, 2 * mmap.PAGESIZE, 22)") == 0
