"""Locks across groups. Trap: the kernel's own locks exclude only the ranks of one group."""

import fcntl
import os
import random

import pytest

from tests.filesystem import operations
from tests.filesystem.harness import wait_until
from tideover.errors import RetryError
from tideover.filesystem.references import FileLock, LockKind

OPEN_FILE = "files['f'] = os.open('input', os.O_RDWR)"


@pytest.fixture(autouse=True)
def open_file(job):
    for group in range(3):
        job[group].run(OPEN_FILE)


def try_lock(rank, *arguments):
    try:
        rank.run("operations.set_lock(files['f'], *arguments)", arguments=arguments)
    except BlockingIOError:
        return False
    return True


@pytest.mark.parametrize("kind", LockKind)
def test_lock_excludes_others_through_takeovers_and_a_rollback(job, kind):
    job.groups[0].add_rank().run(OPEN_FILE)
    assert try_lock(job[0], kind, fcntl.F_WRLCK)
    for group in range(3):
        checkpoint = job.take_over(group)
        assert not try_lock(job[1], kind, fcntl.F_RDLCK)
        assert not try_lock(job.groups[0].ranks[1], kind, fcntl.F_RDLCK)
    assert try_lock(job[0], kind, fcntl.F_UNLCK)
    assert try_lock(job[2], kind, fcntl.F_WRLCK)
    job.roll_back(checkpoint)
    assert not try_lock(job[2], kind, fcntl.F_WRLCK)
    assert try_lock(job[0], kind, fcntl.F_RDLCK)
    assert try_lock(job[2], kind, fcntl.F_RDLCK)


@pytest.mark.parametrize("kind", LockKind)
def test_lock_is_free_as_soon_as_close_returns(job, kind):
    for index in range(60):
        assert try_lock(job[index % 3], kind, fcntl.F_WRLCK)
        job[index % 3].run(f"os.close(files['f']); {OPEN_FILE}")


def test_posix_lock_ends_with_any_close_or_with_its_process(job):
    assert try_lock(job[0], LockKind.POSIX, fcntl.F_WRLCK)
    job[0].run("open('input').close()")
    job[1].run("""
        if not (pid := os.fork()):
            fcntl.lockf(files['f'], fcntl.LOCK_EX | fcntl.LOCK_NB)
            os._exit(0)
        assert os.waitpid(pid, 0)[1] == 0
    """)
    assert try_lock(job[2], LockKind.POSIX, fcntl.F_WRLCK)


def test_image_learns_the_kind_and_process_of_each_lock(job):
    for kind, start in ((LockKind.FLOCK, 0), (LockKind.POSIX, 5), (LockKind.OPEN_FILE, 20)):
        assert try_lock(job[0], kind, fcntl.F_WRLCK, start, 3)
    pid = job[0].run("os.getpid()")
    assert job[0].run("references.list_locks(files['f'])") == [
        FileLock(LockKind.FLOCK, fcntl.F_WRLCK, pid, 0, 0),
        FileLock(LockKind.POSIX, fcntl.F_WRLCK, pid, 5, 3),
        FileLock(LockKind.OPEN_FILE, fcntl.F_WRLCK, pid, 20, 3),
    ]


def test_lock_that_only_a_mapping_holds_prevents_a_snapshot(job):
    job[0].run("""
        descriptor = os.open('input', os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        ctypes.CDLL(None).mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
        os.close(descriptor)
    """)
    assert not try_lock(job[1], LockKind.FLOCK, fcntl.F_RDLCK)
    with pytest.raises(RetryError, match="input' is locked through a descriptor that is closed"):
        job.take_checkpoint()


def test_ranges_split_and_merge_as_in_the_kernel(job, tmp_path):
    generator = random.Random(0)
    with open(tmp_path / "plain", "w+") as holder, open(tmp_path / "plain", "w+") as tester:
        for _ in range(300):
            lock_type = generator.choice((fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK))
            arguments = LockKind.POSIX, lock_type, generator.randrange(30), generator.randrange(8)
            operations.set_lock(holder, *arguments)
            assert try_lock(job[0], *arguments)
            query = operations.FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, generator.randrange(40), 1, 0)
            expected = fcntl.fcntl(tester, fcntl.F_OFD_GETLK, query)
            actual = job[1].run("fcntl.fcntl(files['f'], fcntl.F_GETLK, query)", query=query)
            assert operations.FLOCK.unpack(actual)[:4] == operations.FLOCK.unpack(expected)[:4]


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_waiting_locks_protect_a_counter(job, function):
    job[0].run("os.pwrite(files['f'], b'0000', 0)")
    source = """
        for _ in range(50):
            getattr(fcntl, function)(files['f'], fcntl.LOCK_EX)
            os.pwrite(files['f'], b'%04d' % (int(os.pread(files['f'], 4, 0)) + 1), 0)
            getattr(fcntl, function)(files['f'], fcntl.LOCK_UN)
    """
    for group in range(3):
        job[group].start(source, function=function)
    for group in range(3):
        job[group].get_result()
    assert job[0].run("os.pread(files['f'], 4, 0)") == b"0150"


def test_signal_interrupts_a_wait_for_a_lock_and_the_wait_restarts(job):
    """Trap: a freeze is a signal, and would otherwise wait until the lock is free."""
    assert try_lock(job[0], LockKind.FLOCK, fcntl.F_WRLCK)
    pid, signaller = job[1].run("os.getpid()"), job.groups[1].add_rank()
    job[1].start("fcntl.flock(files['f'], fcntl.LOCK_EX)")
    wait_until(lambda: signaller.run("operations.is_waiting(pid, 'FLOCK')", pid=pid))
    signaller.run("os.kill(pid, signal.SIGSTOP)")
    wait_until(lambda: signaller.run("operations.get_state(pid)") == "T")
    signaller.run("os.kill(pid, signal.SIGCONT)")
    assert not job[1].has_result()
    assert try_lock(job[0], LockKind.FLOCK, fcntl.F_UNLCK)
    job[1].get_result()
    assert not try_lock(job[2], LockKind.FLOCK, fcntl.F_RDLCK)
