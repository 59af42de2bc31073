"""Unreachable, stale and dead peers give a wait or a rollback, never an error."""

import contextlib
import errno
import os
import signal
import socket
from pathlib import Path

import pytest

from tests.filesystem.harness import wait_until


@pytest.fixture(autouse=True)
def open_remote_file(job):
    job[0].run("Path('f').write_bytes(b'old' * 4096); files['f'] = os.open('f', os.O_RDWR)")
    job[1].run("files['f'] = os.open('f', os.O_RDWR)")


@contextlib.contextmanager
def stop_server(group):
    os.kill(group.server_pid, signal.SIGSTOP)
    wait_until(lambda: Path(f"/proc/{group.server_pid}/stat").read_text().split()[2] == "T")
    yield
    os.kill(group.server_pid, signal.SIGCONT)


def list_descriptors(pid):
    links = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.append(os.readlink(path))
    return links


def test_request_waits_for_an_unreachable_peer_and_blocks_no_other(job):
    """Trap: a signal must not fail a request that waits."""
    pid, other = job[1].run("os.getpid()"), job.groups[1].add_rank()
    job[1].run("signal.signal(signal.SIGUSR1, lambda *_: None)")
    job.unreachable_groups.add(0)
    job.groups[1].run_command("drop_connections", (0,))
    job[1].start("ctypes.CDLL(None).write(files['f'], b'new', 3)")
    wait_until(job.count_deferred_requests)
    other.run("os.kill(pid, signal.SIGUSR1)", pid=pid)
    path = job.directory / "tmp" / "private"
    assert other.run("path.write_text('x'); path.read_text()", path=path) == "x"
    assert not job[1].has_result()
    job.make_reachable()
    assert job[1].get_result() == 3
    assert job[2].run("Path('f').read_bytes()[:6]") == b"newold"
    assert job.lost_links == []


def test_idle_connection_is_made_again_without_a_rollback(job):
    link = f"socket:[{os.fstat(job.get_connection(1, 0)[0].fileno()).st_ino}]"
    assert link in list_descriptors(job.groups[1].server_pid)
    job.break_connections(0)
    wait_until(lambda: link not in list_descriptors(job.groups[1].server_pid))
    assert job[1].run("os.read(files['f'], 3)") == b"old"
    assert job.lost_links == []


def test_call_that_loses_its_connection_asks_for_a_rollback(job):
    job[1].run("fcntl.fcntl(files['f'], fcntl.F_SETFL, os.O_APPEND)")
    checkpoint = job.take_checkpoint()
    with stop_server(job.groups[0]):
        job[1].start("os.write(files['f'], b'once')")
        wait_until(lambda: job.count_unread_bytes(1, 0))
        job.break_connections(0)
        assert wait_until(lambda: job.lost_links)[0] == 0
    assert not job[1].has_result()
    job.roll_back(checkpoint)
    job[1].run("os.write(files['f'], b'once')")
    assert job[2].run("Path('f').read_bytes()") == b"old" * 4096 + b"once"


def test_error_of_a_peers_disk_ends_its_server_and_never_reaches_the_program(job):
    job.groups[0].run_command("fail_writes", errno.EIO)
    job[1].start("os.write(files['f'], b'new')")
    status = Path(f"/proc/{job.groups[0].server_pid}/stat")
    wait_until(lambda: status.read_text().split()[2] == "Z")
    job.break_connections(0)
    assert wait_until(lambda: job.lost_links)[0] == 0
    assert not job[1].has_result()
    assert job.failures == []


@pytest.mark.parametrize("claims_new_generation", [False, True])
def test_group_of_an_old_generation_changes_nothing(job, claims_new_generation):
    """The second case is a connection that the agent hands over by mistake."""
    new_generation = (2, 0, 0)
    job.unreachable_groups.add(0)
    for group in (0, 2):
        job.groups[group].run_command("attach", new_generation)
    job.groups[1].run_command("drop_connections", (0,))
    job[1].start("os.write(files['f'], b'new')")
    wait_until(job.count_deferred_requests)
    outgoing, incoming = socket.socketpair()
    with outgoing, incoming:
        generation = new_generation if claims_new_generation else job.generation
        command = "add_connection", 0, job.generation, True
        job.groups[1].send_command(*command, descriptors=[outgoing.fileno()])
        command = "add_connection", 1, generation, False
        job.groups[0].send_command(*command, descriptors=[incoming.fileno()])
    assert wait_until(lambda: job.lost_links)[0] == 0
    assert not job[1].has_result()
    assert job[0].run("os.read(files['f'], 3)") == b"old"


def test_group_can_be_killed_while_it_waits_for_a_silent_peer(job):
    """Trap: the waiting rank ignores SIGKILL until its server has closed `/dev/fuse`.

    An invalidation also waits for the page that the rank has locked.
    """
    job[1].run("os.pwrite(files['f'], b'x', 1 << 24); os.pwrite(files['f'], b'y', 2 << 24)")
    job[2].run("files['f'] = os.open('f', os.O_RDONLY)")
    checkpoint = job.take_checkpoint()
    job[2].run("mapping = mmap.mmap(files['f'], 0, prot=mmap.PROT_READ); mapping[0]")
    assert job[2].run("os.pread(files['f'], 1, 1 << 24)") == b"x"
    with stop_server(job.groups[1]):
        job[2].start("mapping[2 << 24]")
        wait_until(lambda: job.count_unread_bytes(2, 1))
        job[0].start("os.ftruncate(files['f'], (2 << 24) + 2)")
        tasks = Path(f"/proc/{job.groups[2].server_pid}/task")
        wait_until(
            lambda: "D" in [(task / "stat").read_text().split()[2] for task in tasks.iterdir()]
        )
        job.groups[2].kill()
    job.roll_back(checkpoint)
    assert job[2].run("os.pread(files['f'], 9, 2 << 24)") == b"y"
