"""Reads, writes and mappings from several groups."""

import pytest

from tideover.filesystem.records import STRIPE_BYTES

MAP_FILE = """
    files['f'] = os.open(path, os.O_RDWR if is_writable else os.O_RDONLY)
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
    mapping = mmap.mmap(files['f'], 0, prot=protection)
    mapping[:4]
"""
UNMAP_FILE = "mapping.close(); os.close(files.pop('f'))"


@pytest.fixture(params=[False, True], ids=["new kernel", "old kernel"])
def is_old_kernel(request):
    return request.param


@pytest.fixture(params=["input", "created"])
def path(request, job):
    job[2].run("Path('created').write_bytes(b'host' * 2048)")
    return request.param


@pytest.fixture
def writable_path(job, path, is_old_kernel):
    """An old kernel can map an input for writing only once it has been changed."""
    if is_old_kernel:
        job[0].run("os.truncate(path, 8192)", path=path)
    return path


def test_concurrent_appends_are_whole_and_ordered(job):
    source = """
        descriptor = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for index in range(200):
            os.write(descriptor, b'%d %d %s\\n' % (group, index, b'x' * 3000))
    """
    for group in range(3):
        job[group].start(source, group=group)
    for group in range(3):
        job[group].get_result()
    lines = [line.split() for line in job[0].run("Path('log').read_text()").splitlines()]
    for group in "012":
        expected = [[group, str(index), "x" * 3000] for index in range(200)]
        assert [line for line in lines if line[0] == group] == expected


@pytest.mark.parametrize("flags", ["0", "os.O_APPEND"])
def test_deferred_writes_are_visible_to_every_group_with_their_time(job, flags):
    """The memory store defers the writes of two in three inodes."""
    source = f"""
        import time
        descriptors = [os.open(f'log{{i}}', os.O_WRONLY | os.O_CREAT | {flags}) for i in range(3)]
        start_ns = time.time_ns()
        for index in range(300):
            os.write(descriptors[index % 3], b'%4d' % index * 3000)
        end_ns = time.time_ns()
        time.sleep(0.1)
        start_ns, end_ns
    """
    start_ns, end_ns = job[0].run(source)
    for group in (1, 0, 2):
        expected = b"".join(b"%4d" % index * 3000 for index in range(group, 300, 3))
        assert job[group].run("Path(name).read_bytes()", name=f"log{group}") == expected
        assert start_ns < job[group].run("os.stat(name).st_mtime_ns", name=f"log{group}") < end_ns


def test_reads_between_deferred_writes_see_all_earlier_bytes(job):
    """Mostly NetCDF's pattern, which reads the next block and then writes the previous one."""
    source = """
        import random
        generator, mismatches = random.Random(0), []
        for name in 'abc':
            descriptor, expected, offset = os.open(name, os.O_RDWR | os.O_CREAT), bytearray(), 0
            for _ in range(3000):
                if generator.random() < 0.03:
                    offset = generator.randrange(len(expected) + 9000)
                size = generator.choice((1, 4096, 8192, 8192))
                start = max(0, offset + generator.choice((size, size, size, 0, -1, -size)))
                if os.pread(descriptor, size, start) != expected[start : start + size]:
                    mismatches.append((name, start, size))
                data = generator.randbytes(size)
                expected += bytes(max(0, offset - len(expected)))
                expected[offset : offset + size] = data
                offset += os.pwrite(descriptor, data, offset)
        mismatches
    """
    assert job[0].run(source) == []


def test_groups_write_neighbouring_bytes_of_one_page(job):
    source = """
        descriptor = os.open('f', os.O_RDWR | os.O_CREAT)
        for offset in range(group, 600, 3):
            os.pwrite(descriptor, b'%d' % group, offset)
    """
    for group in range(3):
        job[group].start(source, group=group)
    for group in range(3):
        job[group].get_result()
    assert job[1].run("os.pread(descriptor, 1000, 0)") == b"012" * 200


def test_ranks_read_their_own_writes_while_others_write_the_same_page(job):
    source = """
        descriptor = os.open('f', os.O_RDWR | os.O_CREAT)
        for index in range(150):
            os.pwrite(descriptor, b'%04d' % index, 4 * rank)
            assert os.pread(descriptor, 4, 4 * rank) == b'%04d' % index
    """
    ranks = [rank for group in job.groups for rank in (group.ranks[0], group.add_rank())]
    for index, rank in enumerate(ranks):
        rank.start(source, rank=index)
    for rank in ranks:
        rank.get_result()
    assert [rank.run("os.pread(descriptor, 99, 0)") for rank in ranks] == [b"0149" * 6] * 6


def test_each_group_stores_its_own_part_of_a_large_file(job):
    source = "os.pwrite(os.open('f', os.O_RDWR | os.O_CREAT), b'x' * (group + 1), offset)"
    for group in range(3):
        job[group].run(source, group=group, offset=group * STRIPE_BYTES)
    assert job.count_stored_bytes(job[0].run("os.stat('f').st_ino")) == [1, 2, 3]
    source = "os.pread(os.open('f', os.O_RDONLY), 9, offset)"
    assert job[0].run(source, offset=2 * STRIPE_BYTES - 2) == b"\0\0xxx"


@pytest.mark.parametrize("flags", ["O_RDONLY", "O_RDWR"])
@pytest.mark.parametrize("writer", [0, 1])
def test_open_reader_sees_each_write(job, path, flags, writer):
    job[0].run("files['r'] = os.open(path, getattr(os, flags))", path=path, flags=flags)
    read = "os.pread(files['r'], 20_000, 0)"
    assert job[0].run(read) == b"host" * 2048
    job.take_over(2)
    job[writer].run("files['w'] = os.open(path, os.O_WRONLY)", path=path)
    job[writer].run("os.pwrite(files['w'], b'edit', 0)")
    assert job[0].run(read) == b"edit" + b"host" * 2047
    job[writer].run("os.pwrite(files['w'], b'more', 8192)")
    assert job[0].run(read) == b"edit" + b"host" * 2047 + b"more"
    job[writer].run("os.ftruncate(files['w'], 2); os.ftruncate(files['w'], 4)")
    assert job[0].run(read) == b"ed\0\0"


def test_unchanged_input_is_read_without_a_peer(job):
    for group in range(3):
        job[group].run("files['f'] = os.open('input', os.O_RDWR)")
    for group in job.groups:
        group.run_command("detach")
    for group in range(3):
        assert job[group].run("os.read(files['f'], 8)") == b"hosthost"


def test_read_only_mappings_see_a_write(job, path):
    for group in (0, 1):
        assert job[group].run(MAP_FILE, path=path, is_writable=False) == b"host"
    job.take_over(2)
    job[2].run("os.pwrite(os.open(path, os.O_WRONLY), b'edit', 0)", path=path)
    assert [job[group].run("mapping[:4]") for group in (0, 1)] == [b"edit", b"edit"]


def test_mapping_is_shared_within_a_group_and_saved(job, writable_path):
    """Traps: direct I/O refuses `MAP_SHARED`, and only `fsync` writes dirty pages back."""
    ranks = job[0], job.groups[0].add_rank()
    for index, rank in enumerate(ranks):
        rank.run(MAP_FILE, path=writable_path, is_writable=True)
        rank.run("mapping[index] = 48 + index", index=index)
    assert ranks[0].run("mapping[:4]") == b"01st"
    job.roll_back(job.take_checkpoint())
    assert job[1].run("Path(path).read_bytes()[:4]", path=writable_path) == b"01st"


def test_mapping_and_system_calls_of_one_group_agree_after_a_takeover(job, writable_path):
    job[0].run(MAP_FILE, path=writable_path, is_writable=True)
    job.take_over(0)
    job[0].run("mapping = mmap.mmap(files['f'], 0); mapping[0] = 48")
    job[0].run("os.pwrite(os.open(path, os.O_WRONLY), b'1', 1)", path=writable_path)
    job[0].run("mapping[2] = 50; os.pwrite(files['f'], b'3', 3)")
    assert job[0].run("os.read(os.open(path, os.O_RDWR | os.O_APPEND), 4)") == b"0123"
    assert job[0].run("mapping[:4]") == b"0123"


def test_read_sees_a_dirty_mapped_page_of_another_group(job, writable_path):
    job[0].run(MAP_FILE, path=writable_path, is_writable=True)
    job[1].run("reader = os.open(path, os.O_RDWR)", path=writable_path)
    for data in (b"once", b"more"):
        job[0].run("mapping[:4] = data", data=data)
        assert job[1].run("os.pread(reader, 4, 0)") == data
    assert job.failures == []


def test_groups_may_map_a_file_in_turn(job, writable_path):
    for index in range(30):
        job[index % 3].run(MAP_FILE, path=writable_path, is_writable=True)
        job[index % 3].run(f"mapping[{index}] = 48; {UNMAP_FILE}")
    assert job[0].run("Path(path).read_bytes()[:32]", path=writable_path) == b"0" * 30 + b"st"
    assert job.failures == []


@pytest.mark.parametrize("access", ["writable mapping", "read-only mapping", "write"])
def test_mapped_write_beside_another_group_stops_the_job(job, writable_path, access):
    """Trap: the page is written back whole, which would undo the other group's write."""
    job[0].run(MAP_FILE, path=writable_path, is_writable=True)
    if access == "write":
        job[1].run("os.pwrite(os.open(path, os.O_WRONLY), b'x', 1)", path=writable_path)
    elif access == "writable mapping" and job.is_old_kernel:
        with pytest.raises(OSError, match="No such device"):
            job[1].run(MAP_FILE, path=writable_path, is_writable=True)
        return
    else:
        job[1].run(MAP_FILE, path=writable_path, is_writable=access == "writable mapping")
    job[0].start("mapping[0] = 48; mapping.flush()")
    expected = (
        f"group 0 writes {str(job.launch_directory / writable_path)!r} through a shared mapping"
    )
    assert expected in job.wait_for_failure()


def test_private_mapping_of_a_remote_file_is_restored_without_a_peer(job):
    job[0].run("Path('f').write_bytes(b'file' * 2048)")
    job[1].run("files['f'] = os.open('f', os.O_RDONLY)")
    checkpoint = job.take_checkpoint()
    checkpoint[1].rank_images[0].restore_source = """
        mapping = mmap.mmap(files['f'], 8192, access=mmap.ACCESS_COPY)
        mapping[4096:] = b'page' * 1024
    """
    job.roll_back(checkpoint)
    assert job[1].run("mapping[:]") == b"file" * 1024 + b"page" * 1024


def test_allocation_never_shortens_a_file(job):
    job[0].run("descriptor = os.open('f', os.O_RDWR | os.O_CREAT)")
    job[1].run("Path('f').write_bytes(b'abcd')")
    job[0].run("os.posix_fallocate(descriptor, 0, 2)")
    assert job[2].run("Path('f').read_bytes()") == b"abcd"
    job[0].run("os.posix_fallocate(descriptor, 2, 4)")
    assert job[2].run("Path('f').read_bytes()") == b"abcd\0\0"


def test_copy_with_sendfile_has_the_newest_bytes(job):
    job[1].run("Path('f').touch(); source = os.open('f', os.O_RDONLY)")
    for data in (b"first", b"second"):
        job[0].run("Path('f').write_bytes(data)", data=data)
        job[1].run("target = os.open('g', os.O_WRONLY | os.O_CREAT)")
        job[1].run("os.sendfile(target, source, 0, os.fstat(source).st_size)")
        assert job[2].run("Path('g').read_bytes()") == data


@pytest.mark.parametrize(("mode", "size"), [(0x3, 8192), (0x11, 8192), (0x10, 9004)])
def test_punched_or_zeroed_range_reads_as_zeros(job, path, mode, size):
    job[1].run(MAP_FILE, path=path, is_writable=False)
    source = """
        descriptor = os.open(path, os.O_WRONLY)
        ctypes.CDLL(None).fallocate(descriptor, mode, ctypes.c_long(4), ctypes.c_long(9000))
    """
    assert job[0].run(source, path=path, mode=mode) == 0
    assert job[1].run("mapping[:8]") == b"host" + bytes(4)
    assert job[2].run("Path(path).read_bytes()", path=path) == b"host".ljust(size, b"\0")


def test_read_sees_an_append_while_other_processes_poll_the_file(job):
    """The kernel discards a reply with attributes if it has applied an older one meanwhile."""
    job[0].run("descriptor = os.open('f', os.O_WRONLY | os.O_CREAT)")
    job[1].run("descriptor = os.open('f', os.O_RDONLY)")
    pollers = [job.groups[1].add_rank() for _ in range(4)]
    for poller in pollers:
        poller.start("f = os.open('f', os.O_RDONLY)\nwhile os.fstat(f).st_size < 200: pass")
    for value in range(200):
        job[0].run("os.write(descriptor, data)", data=bytes([value]))
        assert job[1].run("os.read(descriptor, 2)") == bytes([value])
    for poller in pollers:
        poller.get_result()


@pytest.mark.parametrize("source", ["os.pwrite(f, b'\\0', 12287)", "os.ftruncate(f, 12288)"])
def test_mapping_beyond_the_end_sees_another_groups_extension(job, path, source):
    job[1].run(
        """
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        descriptor = os.open(path, os.O_RDONLY)
        address = libc.mmap(None, 12288, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
        ctypes.string_at(address, 4)
        reader, writer = os.pipe()
        """,
        path=path,
    )
    job[0].run(f"f = os.open(path, os.O_WRONLY); {source}", path=path)
    # The call fails with EFAULT where a direct access would get SIGBUS.
    assert job[1].run("libc.write(writer, ctypes.c_void_p(address + 9000), 4)") == 4
