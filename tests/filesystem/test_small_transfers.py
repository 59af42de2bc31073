"""The native loop answers small calls, and leaves the server's other work as it was."""

import os

import pytest

from tests.filesystem.harness import wait_until
from tideover.filesystem.small_transfers import MAX_SLOT_COUNT

# The memory store takes lists of ranges for two in three inodes.
OPEN_FILE = """
    descriptors = [os.open(f'{prefix}{index}', os.O_RDWR | os.O_CREAT) for index in range(3)]
    descriptor = next(item for item in descriptors if os.fstat(item).st_ino // 3 % 3)
"""


@pytest.mark.parametrize("prefix", ["shared", "../private"])
def test_scattered_writes_need_few_handlers(job, prefix):
    job[0].run(OPEN_FILE, prefix=prefix)
    first_count = job.groups[0].run_command("count_writes")
    job[0].run("[os.pwrite(descriptor, b'%4d' % i, i * 7 % 9000 * 4) for i in range(9000)]")
    assert job.groups[0].run_command("count_writes") - first_count < 10
    expected = b"".join(b"%4d" % i for i in sorted(range(9000), key=lambda i: i * 7 % 9000))
    assert job[0].run("os.pread(descriptor, 1 << 20, 0)") == expected


def test_more_files_than_slots_are_written_in_turn(job):
    source = """
        descriptors = [os.open(f'log{index}', os.O_RDWR | os.O_CREAT) for index in range(count)]
        for _ in range(3):
            for descriptor in descriptors:
                os.write(descriptor, b'%d ' % descriptor)
        all(os.pread(item, 99, 0) == b'%d ' % item * 3 for item in descriptors)
    """
    assert job[0].run(source, count=MAX_SLOT_COUNT * 7 // 4)


def test_server_follows_a_bound_thread_only_during_its_burst(job):
    server_pid, cpus = job.groups[0].server_pid, os.sched_getaffinity(0)
    job[0].run(OPEN_FILE, prefix="shared")
    source = """
        from tideover.filesystem.call_control import Command, send_command
        send_command(Command.SET_BOUND_THREAD, os.getpid(), cpu)
        while not os.path.exists('stop'):
            for _ in range(2000):
                os.pread(descriptor, 1, 0)
    """
    job[0].start(source, cpu=max(cpus))
    wait_until(lambda: os.sched_getaffinity(server_pid) == {max(cpus)})
    job[1].run("Path('stop').touch()")
    job[0].get_result()
    assert os.sched_getaffinity(server_pid) == cpus
