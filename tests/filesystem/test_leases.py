"""Small writes and reads that stay on their group are visible as if each had gone to the home."""

import itertools
import random
import sys
from pathlib import Path

import pytest

from tests.filesystem.harness import TIMEOUT_SECONDS, wait_until
from tests.filesystem.test_takeovers import replace_group
from tideover.filesystem.records import STRIPE_BYTES
from tideover.filesystem.row_patterns import RowPattern

OPEN_FILE = "files['f'] = os.open('shared', os.O_RDWR | os.O_CREAT)"
WRITE_ROWS = """
    for index in range(count):
        os.pwrite(files['f'], bytes([value + index & 255]) * size, offset + index * stride)
"""
READ_ROWS = "[os.pread(files['f'], size, offset + index * stride) for index in range(count)]"
APPEND_BYTE = "os.write(files['a'], b'x'); os.lseek(files['a'], 0, os.SEEK_CUR)"
OPEN_FOR_APPENDS = "files['a'] = os.open('shared', os.O_WRONLY | os.O_APPEND)"


class SharedFile:
    """Group 0 is the home. `expected` has the bytes from `base` on."""

    def __init__(self, job, base=0):
        self.job, self.base, self.expected = job, base, bytearray()
        for group in range(3):
            job[group].run(OPEN_FILE)

    def write_rows(self, group, offset, size, stride, count, value=1):
        arguments = {"size": size, "stride": stride, "count": count, "value": value}
        self.job[group].run(WRITE_ROWS, offset=self.base + offset, **arguments)
        for index in range(count):
            self.record_write(offset + index * stride, bytes([value + index & 255]) * size)

    def record_write(self, offset, data):
        self.expected += bytes(max(0, offset - len(self.expected)))
        self.expected[offset : offset + len(data)] = data

    def check_rows(self, group, offset, size, stride, count):
        arguments = {"size": size, "stride": stride, "count": count}
        rows = self.job[group].run(READ_ROWS, offset=self.base + offset, **arguments)
        assert rows == [self.expected[offset + index * stride :][:size] for index in range(count)]

    def truncate(self, group, size):
        self.job[group].run("os.ftruncate(files['f'], size)", size=self.base + size)
        self.expected = self.expected[:size].ljust(size, b"\0")

    def append(self, group, data):
        source = "with open('shared', 'ab') as file: file.write(data)"
        self.job[group].run(source, data=data)
        self.expected += data

    def check_all(self):
        for group in range(3):
            self.check_rows(group, 0, 4000, 4000, len(self.expected) // 4000 + 2)
        assert self.job.lost_links == self.job.failures == []


def count_calls(job):
    return sum(group.run_command("count_calls") for group in job.groups)


@pytest.mark.parametrize("base", [0, STRIPE_BYTES])
@pytest.mark.parametrize("stride", [100, 300])
def test_rows_of_a_tile_need_few_calls(job, base, stride):
    file = SharedFile(job, base)
    first_count = count_calls(job)
    for level, group in itertools.product(range(10), (1, 2)):
        offset = level * 100_000 + (group - 1) * (30_000 if stride == 100 else 100)
        file.write_rows(group, offset, 100, stride, 100)
    assert count_calls(job) - first_count < 2000 / 10
    file.check_all()


def test_ranks_share_the_copy_of_a_remote_file(job):
    file = SharedFile(job)
    file.write_rows(0, 0, 1 << 20, 1 << 20, 2)
    first_count = count_calls(job)
    file.check_rows(1, 0, 1000, 1000, 2000)
    assert (read_count := count_calls(job) - first_count) < 10
    source = "file = open('shared', 'rb', 0); len([file.read(8000) for _ in range(250)])"
    assert job.groups[1].add_rank().run(source) == 250
    assert count_calls(job) - first_count - read_count < 10


def test_unused_write_lease_does_not_prevent_copies(job):
    file = SharedFile(job)
    file.write_rows(0, 0, 1 << 20, 0, 1)
    file.write_rows(1, 900_000, 10, 30, 5)
    first_count = count_calls(job)
    file.check_rows(2, 0, 100, 300, 1000)
    assert count_calls(job) - first_count < 10


@pytest.mark.parametrize("observer", range(3))
def test_each_call_sees_the_leased_writes(job, observer):
    file, rank = SharedFile(job), job[observer]

    def extend_file():
        file.write_rows(1, len(file.expected) + 50, 10, 30, 20)

    extend_file()
    assert rank.run("os.stat('shared').st_size") == len(file.expected)
    extend_file()
    file.check_rows(observer, len(file.expected) - 20, 5, 5, 1)  # A hole before the last row.
    extend_file()
    file.append(observer, b"appended")
    extend_file()
    file.write_rows(observer, len(file.expected) - 5, 3, 0, 1, value=99)
    extend_file()
    file.truncate(observer, len(file.expected) - 45)
    extend_file()
    rank.run("os.utime('shared', ns=(5, 7))")
    job[1].run("os.close(os.dup(files['f']))")
    assert job[0].run("os.stat('shared').st_mtime_ns") == 7
    extend_file()
    assert rank.run("mmap.mmap(files['f'], 0, prot=mmap.PROT_READ)[:]") == file.expected
    file.check_all()


@pytest.mark.parametrize("group", range(3))
def test_new_descriptor_appends_after_leased_writes(job, group):
    file = SharedFile(job)
    file.write_rows(1, 0, 10, 30, 20)
    job[group].run(OPEN_FOR_APPENDS)
    assert job[group].run(APPEND_BYTE) == len(file.expected) + 1


def test_link_does_not_shrink_the_size_for_an_append(job):
    file = SharedFile(job)
    job[1].run(OPEN_FOR_APPENDS)
    file.write_rows(1, 0, 10, 30, 20)
    job[1].run("os.link('shared', 'other')")
    assert job[1].run(APPEND_BYTE) == len(file.expected) + 1


def test_leased_write_keeps_its_time(job):
    file = SharedFile(job)
    file.write_rows(1, 0, 10, 30, 5)
    source = "import time; time.sleep(1); -os.stat('shared').st_mtime_ns + time.time_ns()"
    assert 1e9 <= job[0].run(source) < 1e9 * TIMEOUT_SECONDS


def test_close_returns_the_lease(job):
    file = SharedFile(job)
    file.write_rows(1, 0, 10, 10, 20)
    job[1].run("os.close(files.pop('f'))")
    job.unreachable_groups.add(1)
    job.break_connections(1)
    assert job[0].run("os.pread(files['f'], 999, 0)") == file.expected


@pytest.mark.parametrize("writer", range(3))
def test_each_change_recalls_the_copies(job, writer):
    file = SharedFile(job)
    file.write_rows(0, 0, 1000, 1000, 20)
    changes = [
        lambda: file.write_rows(writer, 500, 10, 0, 1, value=77),
        lambda: file.write_rows(writer, 100, 10, 30, 50, value=88),
        lambda: (file.truncate(writer, 1000), file.truncate(writer, 20000)),
        lambda: file.append(writer, b"end"),
    ]
    for change in changes:
        file.check_all()
        file.check_all()  # A recall makes a reader skip some leases.
        change()
    file.check_all()
    job[writer].run("mapping = mmap.mmap(files['f'], 0); mapping[:3] = b'map'")
    file.record_write(0, b"map")
    file.check_all()


@pytest.mark.parametrize("moving_group", range(3))
@pytest.mark.parametrize("move_group", [replace_group, lambda job, group: job.take_over(group)])
def test_leases_end_before_a_group_moves(job, moving_group, move_group):
    file = SharedFile(job)
    file.write_rows(0, 0, 1000, 1000, 20)
    file.check_rows(2, 0, 10, 10, 5)
    file.write_rows(1, 100_000, 10, 30, 20)
    move_group(job, moving_group)
    file.write_rows(0, 20, 10, 0, 1, value=55)
    file.write_rows(1, 100_600, 10, 30, 2)
    file.check_rows(2, 0, 10, 10, 5)
    file.check_all()


def test_rollback_has_the_leased_writes_before_its_checkpoint_only(job):
    file = SharedFile(job)
    file.write_rows(1, 0, 10, 30, 20)
    checkpoint, expected = job.take_checkpoint(), file.expected.copy()
    file.write_rows(1, 600, 10, 30, 20)
    job.roll_back(checkpoint)
    file.expected = expected
    file.check_all()


def test_running_writers_survive_the_moves_of_the_home(job):
    file = SharedFile(job)
    source = """
        count = 0
        while not os.path.exists('stop'):
            for _ in range(50):
                os.pwrite(files['f'], b'%8d' % count, 16 * count + 8 * column)
                count += 1
        count
    """
    for group in (1, 2):
        job[group].start(source, column=group - 1)
    for _ in range(5):
        size = job[0].run("os.stat('shared').st_size")
        wait_until(lambda size=size: job[0].run("os.stat('shared').st_size") > size + 2000)
        replace_group(job, 0)
    job[0].run("Path('stop').touch()")
    for group in (1, 2):
        for index in range(job[group].get_result()):
            file.record_write(16 * index + 8 * (group - 1), b"%8d" % index)
    assert job[0].run("Path('shared').read_bytes()") == file.expected
    assert job.lost_links == job.failures == []


@pytest.mark.parametrize("base", [0, STRIPE_BYTES - 50_000])
@pytest.mark.parametrize("seed", range(3))
def test_random_rows_equal_those_of_an_array(job, seed, base):
    file, generator = SharedFile(job, base), random.Random(seed)
    file.truncate(0, 0)
    for _ in range(600):
        group, kind = generator.randrange(3), generator.random()
        size = generator.choice([1, 40, 40, 700])
        stride = size * generator.choice([0, 1, 1, 2, 3]) + generator.choice([0, 0, 0, 7])
        rows = generator.randrange(2500) * 40, size, stride, generator.choice([1, 6, 30])
        if kind < 0.55:
            file.write_rows(group, *rows, value=generator.randrange(256))
        elif kind < 0.9:
            file.check_rows(group, *rows)
        elif kind < 0.93:
            assert job[group].run("os.fstat(files['f']).st_size") == base + len(file.expected)
        elif kind < 0.96:
            file.append(group, generator.randbytes(size))
        elif kind < 0.99:
            file.truncate(group, rows[0])
        else:
            replace_group(job, group)
    file.check_all()


def test_patterns_agree_with_their_sets_of_bytes():
    generator = random.Random(0)

    def create_pattern():
        start, stride = generator.randrange(40), generator.choice([4, 6])
        return RowPattern(
            start, start + generator.randrange(1, 30), stride, generator.randint(1, 4)
        )

    def list_offsets(pattern):
        offsets = range(pattern.start, pattern.end)
        return {
            item for item in offsets if (item - pattern.start) % pattern.stride < pattern.row_bytes
        }

    for _ in range(5000):
        pattern, other = create_pattern(), create_pattern()
        offsets, other_range = list_offsets(pattern), set(range(other.start, other.end))
        assert pattern.count_bytes() == len(offsets)
        assert pattern.overlaps_range(other.start, other.end) == bool(offsets & other_range)
        assert not pattern.contains_range(other.start, len(other_range)) or other_range <= offsets
        disjoint = pattern._replace(end=pattern.find_disjoint_end(other))
        assert not list_offsets(disjoint) & list_offsets(other)


def test_tiles_of_an_open_file_equal_mpiexec_through_faults(sandbox_job):
    sandbox_job.add_programs(Path(__file__).with_name("programs") / "shared_tiles.py")
    sandbox_job.start(2, 2, "shared_tiles.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "shared_tiles.py")
