"""FILE-601: a kernel that caches a file has its size as soon as another group has truncated it."""

import textwrap

import pytest

from tests.filesystem.harness import wait_until

PROLOGUE = """
from tideover.support.libc import read_cached_size
def get_kernel_size(descriptor):
    return read_cached_size(b"/proc/self/fd/%d" % descriptor)
"""


@pytest.mark.parametrize("group", range(3))
def test_readers_have_the_lower_size(job, group):
    for reader in range(3):
        job[reader].run(PROLOGUE + "files['f'] = os.open('input', os.O_RDONLY)")
    for size in (5000, 100, 0):
        job[group].run("os.truncate('input', size)", size=size)
        assert [job[index].run("get_kernel_size(files['f'])") for index in range(3)] == [size] * 3


def test_truncations_of_several_readers_do_not_wait_for_each_other(job):
    for group in range(3):
        job[group].run(PROLOGUE + "files['f'] = os.open('input', os.O_RDONLY)")
    for group in range(3):
        job[group].start("for size in range(8000, 7900, -1): os.truncate('input', size)")
    for group in range(3):
        job[group].get_result()
    assert [job[index].run("len(os.read(files['f'], 9000))") for index in range(3)] == [7901] * 3


def test_truncation_ends_while_the_reader_holds_back_its_requests(job):
    job[0].run(PROLOGUE + "files['f'] = os.open('input', os.O_RDONLY)")
    job.groups[0].run_command("pause_requests")
    job[1].run("os.truncate('input', 100)")
    assert job[0].run("get_kernel_size(files['f'])") == 100


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="FILE-911: a kernel ignores the size during its own fallocate",
)
def test_reader_has_the_lower_size_after_its_own_allocation(job):
    job[0].run(PROLOGUE + "files['f'] = os.open('input', os.O_RDONLY)")
    job[0].run("writer = os.open('input', os.O_WRONLY); os.posix_fallocate(writer, 0, 50)")
    pid, observer = job[0].run("os.getpid()"), job.groups[0].add_rank()
    job.groups[0].run_command("pause_requests")
    job[0].start("os.posix_fallocate(writer, 0, 50)")
    wait_until(lambda: observer.run("operations.is_waiting(pid, 'FALLOCATE')", pid=pid))
    job[1].run("os.truncate('input', 100)")
    job.groups[0].run_command("resume_requests")
    job[0].get_result()
    assert job[0].run("get_kernel_size(files['f'])") == 100


def test_reader_in_a_sandbox_has_the_lower_size(sandbox_job):
    source = """
        import os
        from mpi4py import MPI
        descriptor = os.open("input", os.O_RDONLY)
        MPI.COMM_WORLD.Barrier()
        if MPI.COMM_WORLD.rank:
            os.truncate("input", 100)
        MPI.COMM_WORLD.Barrier()
        print(get_kernel_size(descriptor), len(os.pread(descriptor, 10, 200_000)))
    """
    sandbox_job.add_input("input", bytes(1_000_000))
    sandbox_job.add_input("model.py", (PROLOGUE + textwrap.dedent(source)).encode())
    sandbox_job.start(2, 1, "model.py")
    sandbox_job.finish()
    assert sandbox_job.stdout.split() == ["100", "0"] * 2
