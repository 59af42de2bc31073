import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.comm import api_program
from tests.comm.harness import run_ranks
from tideover.comm import mpi
from tideover.comm.install import create_serial_world
from tideover.errors import ProgramError


@pytest.mark.parametrize(("size", "group_sizes"), [(1, [1]), (5, [1, 2, 5])])
def test_results_equal_those_of_mpi4py_on_mpich(size, group_sizes, tmp_path):
    command = [Path(sys.executable).with_name("mpiexec"), "-n", str(size), sys.executable]
    subprocess.run(
        [*command, "-m", "mpi4py", api_program.__file__, tmp_path],
        # Yielding keeps MPICH usable when ranks outnumber cores.
        env=os.environ | {"MPIR_CVAR_POLLS_BEFORE_YIELD": "1", "UCX_TLS": "sm,self"},
        check=True,
    )
    expected = [pickle.loads((tmp_path / str(rank)).read_bytes()) for rank in range(size)]
    for group_size in group_sizes:
        results = run_ranks(lambda comm, host: api_program.run_program(), size, group_size)
        for rank in range(size):
            assert results[rank].keys() == expected[rank].keys()
            for key, value in expected[rank].items():
                assert results[rank][key] == value, (group_size, rank, key)


def test_mpi4py_imports_give_this_implementation():
    def import_mpi4py(comm, host):
        import mpi4py
        import mpi4py.MPI

        mpi4py.rc.initialize = False
        mpi4py.rc(threads=False)
        from mpi4py.MPI import COMM_WORLD

        return mpi4py.MPI is mpi, COMM_WORLD is comm, isinstance(comm, mpi.Comm), comm.Get_size()

    assert run_ranks(import_mpi4py, 2, 2) == [(True, True, True, 2)] * 2


def test_serial_world_communicates_with_itself():
    comm = create_serial_world()
    values, output = np.arange(500_000.0), np.zeros(500_000)
    comm.Send(values, 0)
    comm.Recv(output, 0)
    assert np.array_equal(values, output)
    assert (comm.allreduce(2.5), comm.gather("a"), comm.Split().size) == (2.5, ["a"], 1)


def call_after_free(comm):
    duplicate = comm.Dup()
    duplicate.Free()
    duplicate.Barrier()


def restart_active_receive(comm):
    request = comm.Recv_init(np.zeros(1), 0)
    request.Start()
    request.Start()


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda comm: comm.Send(np.zeros(1), 1), "dest=1"),
        (lambda comm: comm.send(1, -5), "dest=-5"),
        (lambda comm: comm.send(1, 0, tag=-3), "tag=-3"),
        (lambda comm: comm.recv(source=4), "source=4"),
        (lambda comm: comm.bcast(1, root=2), "root=2"),
        (lambda comm: comm.Send(np.zeros((4, 4))[:, 1], 0), "not contiguous"),
        (lambda comm: comm.Send(1.5, 0), "float is not a buffer"),
        (lambda comm: comm.Send(np.array([None]), 0), "dtype object"),
        (lambda comm: comm.Recv(b"12345678", 0), "read-only"),
        (lambda comm: comm.Recv(np.frombuffer(b"12345678"), 0), "read-only"),
        (lambda comm: comm.Send([np.zeros(2), 3, mpi.DOUBLE], 0), "count=3"),
        (lambda comm: comm.Send([b"123", mpi.DOUBLE], 0), "3 bytes does not divide"),
        (lambda comm: comm.Allreduce(np.zeros(2), np.zeros(3)), "16 bytes.*24 bytes"),
        (lambda comm: comm.Allreduce(np.zeros(2), np.zeros(2), mpi.BOR), "BOR.*MPI_DOUBLE"),
        (lambda comm: comm.Allreduce(mpi.IN_PLACE, np.zeros(2, ">f8")), "SUM.*MPI_BYTE"),
        (lambda comm: comm.Gather(np.zeros(2), np.zeros(1)), "sent 16 bytes.*expects 8"),
        (lambda comm: comm.Gatherv(np.zeros(2), [np.zeros(2), [1, 1]]), "got 2 counts"),
        (lambda comm: comm.scatter([1, 2]), "expects 1 items, but got 2"),
        (lambda comm: comm.Create_cart([2]), r"dims=\[2\]"),
        (lambda comm: mpi.Compute_dims(7, [2, 0]), "nnodes=7"),
        (lambda comm: comm.Abort(3), "errorcode=3"),
        (lambda comm: comm.recv(source=0, tag=7), r"Deadlock.*Recv\(source=0, tag=7\)"),
        (lambda comm: comm.Iallreduce(None, None), "Iallreduce.*Use the blocking form"),
        (lambda comm: mpi.DOUBLE.Create_vector(1, 1, 1), "Create_vector.*ascontiguousarray"),
        (call_after_free, "has been freed"),
        (restart_active_receive, "active receive"),
    ],
)
def test_invalid_call_raises_an_error_that_names_the_cause(call, message):
    with pytest.raises(ProgramError, match=message):
        call(create_serial_world())


def test_unsupported_class_names_the_alternative():
    with pytest.raises(AttributeError, match=r"MPI\.File.*output_directory"):
        mpi.File.Open()
