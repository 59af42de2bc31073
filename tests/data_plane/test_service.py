"""Steps, threads, child processes, errors and waits."""

import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from tests.data_plane.harness import NO_LIMIT, MpiJob, RankError, run_ranks
from tests.mpi.harness import MPICH_5, build_program
from tideover.mpi.data_plane.constants import FIRST_NATIVE_ROUTE
from tideover.mpi.data_plane.state import Route
from tideover.mpi.hosting.rank import Rank
from tideover.mpi.hosting.routes import fill_route
from tideover.mpi.interface.routines import LOCAL_NAMES, ROUTINES
from tideover.mpi.objects.context import HANDLERS
from tideover.support.address_space import RUNTIME_ADDRESSES, get_first_runtime_descriptor

PREAMBLE = """
import os, threading
import numpy as np
from mpi4py import MPI
world = MPI.COMM_WORLD
rank = world.rank
"""


def create_command(statements):
    return [sys.executable, "-c", PREAMBLE + textwrap.dedent(statements)]


def test_every_routine_has_a_route_or_a_handler():
    """Some have both: their handler ends a call that an image of format 3 has begun, or runs after
    the engine has written the buffered sends.
    """
    flush_names = ("Buffer_detach", "Buffer_flush", "Comm_detach_buffer", "Comm_flush_buffer")
    for name in ROUTINES.keys() - LOCAL_NAMES:
        route = Route.create()
        fill_route(route, name)
        has_handler = name in HANDLERS or name.removesuffix("_c") in HANDLERS
        has_both = name.removesuffix("_c") in ("Win_post", "Win_start", *flush_names)
        expected_count = 2 if has_both else 1
        assert has_handler + (route.kind >= FIRST_NATIVE_ROUTE) == expected_count, name


def test_service_imports_no_numpy():
    program = "import sys, tideover.mpi.service; sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_only_blocking_collectives_of_all_ranks_are_steps():
    command = create_command("""
        half = world.Split(rank % 2)
        for _ in range(4):
            half.Barrier()
            world.Ibarrier().Wait()
            world.Bcast(bytearray(8))
    """)
    with MpiJob(command, 4, 2, limit=2) as job:
        assert job.run_to_step(2)
        assert job.get_steps() == [2] * 4
        assert job.services[1].get_status().unfinalized_ranks == (2, 3)
        job.set_limit(NO_LIMIT)
        job.finish()
        assert job.get_steps() == [4] * 4
        assert job.services[1].get_status().unfinalized_ranks == ()


def test_repeated_calls_do_not_reach_the_supervisor(monkeypatch):
    command = create_command("""
        strided = MPI.DOUBLE.Create_vector(4, 1, 2).Commit()
        values = np.zeros(7)
        for _ in range(500):
            world.Sendrecv_replace([values, strided], 1 - world.rank)
            world.Allreduce(MPI.IN_PLACE, values)
            world.allreduce(world.size), world.bcast(1), world.gather(2)
            world.isend("text", 1 - rank).wait(), world.recv(None, 1 - rank)
    """)
    kinds, handle_message = [], Rank.handle_message

    def record_message(self, process, kind, argument):
        kinds.append(kind)
        handle_message(self, process, kind, argument)

    monkeypatch.setattr(Rank, "handle_message", record_message)
    run_ranks(command, 2, 1)
    assert 0 < len(kinds) < 500


def test_engine_uses_only_reserved_addresses_and_descriptors():
    with MpiJob(create_command("world.Barrier()"), 2, 1, limit=1) as job:
        assert job.run_to_step(1)
        job.park()
        directory = Path("/proc", str(job.processes[0].pid))
        lines = [item for item in (directory / "maps").read_text().splitlines() if "memfd:" in item]
        descriptors = sorted(map(int, os.listdir(directory / "fd")))
    assert lines and all(int(line.split("-")[0], 16) in RUNTIME_ADDRESSES for line in lines)
    assert descriptors[:3] == [0, 1, 2] and descriptors[3] >= get_first_runtime_descriptor()


def test_threads_communicate_at_once_through_replacements():
    command = create_command("""
        assert MPI.Query_thread() == MPI.THREAD_MULTIPLE
        totals = [0] * 4

        def communicate(index, comm):
            for step in range(150):
                value = comm.sendrecv(step + index, (rank + 1) % 3)
                data = np.full(1 + 20_000 * (step % 10 == 0), float(value))
                comm.Allreduce(MPI.IN_PLACE, data)
                totals[index] += int(data[-1])

        threads = [threading.Thread(target=communicate, args=(i, world.Dup())) for i in range(4)]
        listener = threading.Thread(target=lambda: totals.append(world.recv(None, rank)))
        for thread in (listener, *threads):
            thread.start()
        for thread in threads:
            thread.join()
        world.send("stop", rank)
        listener.join()
        print(totals)
    """)
    totals = [3 * sum(range(index, 150 + index)) for index in range(4)]
    assert run_ranks(command, 3, 2, cut_seconds=0.05) == [f"{[*totals, 'stop']}\n"] * 3


def test_standard_sends_never_wait_for_their_receives():
    command = create_command("""
        for tag in range(3):
            world.Send(np.full(2_000_000, tag + rank), (rank + 1) % 3, tag)
        values = np.zeros(2_000_000, int)
        for tag in (2, 1, 0):
            world.Recv(values, (rank - 1) % 3, tag)
            print(set(values.tolist()) == {tag + (rank - 1) % 3})
    """)
    assert run_ranks(command, 3, 2) == ["True\n" * 3] * 3


def test_blocked_rank_sleeps_and_names_its_call():
    def read_state(pid):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]

    with MpiJob(create_command("world.Recv(bytearray(1), 1 - rank, 7)"), 2, 1) as job:
        job.wait_until(lambda: len(job.blocked) == 2)
        assert job.blocked[0] == "MPI_Recv_c: Recv(source=1, tag=7)"
        job.wait_until(lambda: read_state(job.processes[0].pid) == "S")


def test_invalid_calls_return_their_error_classes():
    command = create_command("""
        def print_error(function, *arguments):
            try:
                function(*arguments)
            except MPI.Exception as error:
                print(error.Get_error_class(), end=" ")

        values, short = np.arange(4.0), np.zeros(4)
        print_error(world.Send, values, 5)
        print_error(world.Send, values, 0, -3)
        print_error(world.Bcast, values, 1)
        print_error(world.Send, [values, 1, MPI.DOUBLE.Create_contiguous(2)], 0)
        print_error(world.Allreduce, MPI.IN_PLACE, values, MPI.BAND)
        print_error(world.Sendrecv, values, 0, 0, short[:2])
        statuses = [MPI.Status(), MPI.Status()]
        print_error(MPI.Request.Waitall, [world.Isend(values, 0), world.Irecv(short[:3])], statuses)
        print([status.error for status in statuses], short, world.sendrecv("usable", 0))
    """)
    rank, tag, root, datatype, operation, truncation, in_status = 6, 4, 7, 3, 9, 14, 17
    classes = f"{rank} {tag} {root} {datatype} {operation} {truncation} {in_status}"
    assert run_ranks(command, 1) == [f"{classes} [0, {truncation}] [0. 1. 2. 0.] usable\n"]


@pytest.mark.parametrize(
    ("statements", "pattern"),
    [
        ("world.Allreduce(MPI.IN_PLACE, np.zeros(1 + rank))", r"Mismatched .*bytes=16"),
        ("world.Barrier() if rank else world.Bcast(np.zeros(1), 1)", r"Mismatched .*Barrier"),
        ("world.Allreduce(MPI.IN_PLACE, np.ones(1), [MPI.MAX, MPI.SUM][rank])", r"op=MAX"),
        ("world.Bcast(np.zeros(1), rank); world.recv()", r"Mismatched .*root=1"),
        ("world.Set_errhandler(MPI.ERRORS_ARE_FATAL); world.Send(b'', 9)", "invalid rank 9"),
    ],
)
def test_fatal_errors_are_named(statements, pattern):
    with pytest.raises(RankError, match=pattern):
        run_ranks(create_command(statements), 2)


def test_child_process_makes_queries_but_cannot_communicate():
    command = create_command("""
        world.Barrier()
        if not (pid := os.fork()):
            print("child", world.rank, world.size, flush=True)
            os._exit(0)
        os.waitpid(pid, 0)
        print(world.allreduce(1), flush=True)
    """)
    assert run_ranks(command, 2) == ["child 0 2\n2\n", "child 1 2\n2\n"]
    with pytest.raises(RankError, match="of rank 0 called MPI_Barrier, but another process"):
        run_ranks(create_command("os.wait() if os.fork() else world.Barrier()"), 1)


def test_abort_in_a_signal_handler_stops_the_job(tmp_path):
    source = tmp_path / "model.c"
    source.write_text(
        "#include <mpi.h>\n#include <signal.h>\n"
        "static void handle_signal(int number) { MPI_Abort(MPI_COMM_WORLD, 1); }"
        "int main(void) { MPI_Init(0, 0); signal(SIGSEGV, handle_signal);"
        "return MPI_Send((void *)8192, 1, MPI_INT, 0, 0, MPI_COMM_WORLD); }"
    )
    with pytest.raises(RankError, match="called MPI_Abort in the handler of a signal"):
        run_ranks([build_program(MPICH_5, source, tmp_path)], 1)
