"""Times communication patterns under tideover's transport and under mpi4py on MPICH.

    python -m benchmarks.communication [--groups 4] [--group-size 4] [--repeats 3] [WORKLOAD ...]

MPICH runs twice: with the same layout (shared memory inside a group, loopback TCP between groups),
and with shared memory between all ranks, which no real cluster has. Computation is a busy loop of
fixed duration, so that the differences are communication. A run's figure is its median step time.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from functools import partial

import numpy as np

from benchmarks.runs import MPIEXEC, create_mpich_environment
from tests.comm.harness import run_ranks


def compute(seconds):
    deadline = time.perf_counter() + seconds
    while time.perf_counter() < deadline:
        pass


def create_round_trip(mpi, is_remote, size):
    comm = mpi.COMM_WORLD
    peer = comm.size - 1 if is_remote else 1
    buffer = np.zeros(size, np.uint8)

    def step():
        if comm.rank == 0:
            comm.Send(buffer, peer)
            comm.Recv(buffer, peer)
        elif comm.rank == peer:
            comm.Recv(buffer, 0)
            comm.Send(buffer, 0)

    return step


def create_allreduce(mpi, count):
    values, totals = np.ones(count), np.zeros(count)
    return lambda: mpi.COMM_WORLD.Allreduce(values, totals)


def create_object_allreduce(mpi):
    value = np.float64(1)
    return lambda: mpi.COMM_WORLD.allreduce(value)


def create_nonblocking_allreduce(mpi):
    values, totals = np.ones(1), np.zeros(1)
    return lambda: mpi.COMM_WORLD.Iallreduce(values, totals).Wait()


def create_location_allreduce(mpi):
    pairs, result = np.zeros((2, 1), np.dtype("d,i", align=True))
    buffers = [pairs, mpi.DOUBLE_INT], [result, mpi.DOUBLE_INT]
    return lambda: mpi.COMM_WORLD.Allreduce(*buffers, mpi.MAXLOC)


def create_typed_halo(mpi, side):
    """Shift one face per axis of a cube along a ring of ranks, with subarray datatypes."""
    comm, field = mpi.COMM_WORLD, np.ones((side,) * 3)
    right, left = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size

    def create_face(axis, index):
        is_normal = np.arange(3) == axis
        subsizes, starts = np.where(is_normal, 1, side - 2), np.where(is_normal, index, 1)
        face = mpi.DOUBLE.Create_subarray(field.shape, subsizes.tolist(), starts.tolist())
        return [field, 1, face.Commit()]

    faces = [(create_face(axis, side - 2), create_face(axis, 0)) for axis in range(3)]

    def step():
        for face, halo in faces:
            comm.Sendrecv(face, right, 0, halo, left)

    return step


def create_alltoall(mpi, count):
    values, output = np.ones((2, mpi.COMM_WORLD.size, count))
    return lambda: mpi.COMM_WORLD.Alltoall(values, output)


def create_transpose(mpi, side):
    """Redistribute a matrix from rows to columns, as a parallel FFT does."""
    size = mpi.COMM_WORLD.size
    width = side // size
    rows, columns = np.ones((width, width * size)), np.zeros((width * size, width))
    types = [
        [
            mpi.DOUBLE.Create_subarray(array.shape, [width, width], starts).Commit()
            for starts in np.outer(range(size), direction).tolist()
        ]
        for array, direction in ((rows, [0, width]), (columns, [width, 0]))
    ]
    return lambda: mpi.COMM_WORLD.Alltoallw([rows, types[0]], [columns, types[1]])


def create_model(mpi, dimension_count, face_bytes, iteration_count, sum_count, compute_seconds):
    """Each iteration exchanges all faces of a periodic grid, computes and sums."""
    world = mpi.COMM_WORLD
    comm = world.Create_cart(mpi.Compute_dims(world.size, dimension_count), periods=True)
    shifts = [comm.Shift(axis, sign) for axis in range(dimension_count) for sign in (1, -1)]
    faces = [np.full(face_bytes // 8, float(comm.rank)) for _ in shifts]
    halos = [np.zeros_like(face) for face in faces]
    value, total = np.ones(1), np.zeros(1)

    def step():
        for _ in range(iteration_count):
            requests = [comm.Irecv(halos[tag], shift[0], tag) for tag, shift in enumerate(shifts)]
            requests += [comm.Isend(faces[tag], shift[1], tag) for tag, shift in enumerate(shifts)]
            mpi.Request.Waitall(requests)
            for _ in range(sum_count):
                compute(compute_seconds / iteration_count / sum_count)
                comm.Allreduce(value, total)
        if total[0] != comm.size or [halo[-1] for halo in halos] != [pair[0] for pair in shifts]:
            raise RuntimeError(f"Rank {comm.rank} received wrong values.")

    return step


# Name: (factory, its arguments, step count).
WORKLOADS = {
    "round-trip-local-8B": (create_round_trip, (False, 8), 5000),
    "round-trip-remote-8B": (create_round_trip, (True, 8), 5000),
    "round-trip-local-1MB": (create_round_trip, (False, 10**6), 300),
    "round-trip-remote-1MB": (create_round_trip, (True, 10**6), 300),
    "Allreduce-8B": (create_allreduce, (1,), 3000),
    "Allreduce-32B": (create_allreduce, (4,), 3000),
    "Allreduce-1MB": (create_allreduce, (125_000,), 50),
    "allreduce-float64": (create_object_allreduce, (), 3000),
    "Iallreduce-8B": (create_nonblocking_allreduce, (), 3000),
    "Allreduce-MAXLOC": (create_location_allreduce, (), 3000),
    "subarray-halo-16": (create_typed_halo, (16,), 1000),
    "subarray-halo-128": (create_typed_halo, (128,), 200),
    "Alltoall-8B": (create_alltoall, (1,), 500),
    "Alltoall-100KB": (create_alltoall, (12_500,), 100),
    "Alltoallw-32MB": (create_transpose, (2048,), 20),
    "stencil-10KB": (create_model, (3, 10**4, 1, 1, 0.017), 60),
    "stencil-100KB": (create_model, (3, 10**5, 1, 1, 0.017), 60),
    "stencil-1MB": (create_model, (3, 10**6, 1, 1, 0.017), 60),
    "solver-17ms": (create_model, (2, 1024, 100, 2, 0.017), 30),
    "solver-100ms": (create_model, (2, 1024, 100, 2, 0.1), 10),
}


def measure_workloads(names, endpoint=None):
    from mpi4py import MPI

    medians = {}
    step_index = 0
    for name in names:
        create_step, arguments, step_count = WORKLOADS[name]
        step = create_step(MPI, *arguments)
        durations = []
        MPI.COMM_WORLD.Barrier()
        for _ in range(step_count):
            start_time = time.perf_counter()
            step()
            if endpoint is not None and create_step is create_model:
                endpoint.end_step()
                endpoint.begin_step(step_index)
                step_index += 1
            durations.append(time.perf_counter() - start_time)
        medians[name] = statistics.median(durations)
    return medians


def run_tideover(names, size, group_size):
    return run_ranks(lambda _, host: measure_workloads(names, host.endpoint), size, group_size)[0]


def run_mpich(names, size, group_count):
    environment = os.environ | create_mpich_environment(group_count)
    command = [MPIEXEC, "-n", str(size), sys.executable]
    command += ["-m", "mpi4py", "-m", __spec__.name, "--as-mpi-rank", *names]
    return json.loads(subprocess.check_output(command, env=environment).splitlines()[-1])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS), help=", ".join(WORKLOADS))
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--group-size", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-mpich", action="store_true", help="time only tideover")
    parser.add_argument("--as-mpi-rank", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    names = options.workloads
    if unknown_names := sorted(set(names) - set(WORKLOADS)):
        parser.error(f"unknown workloads: {unknown_names}")
    if options.as_mpi_rank:
        from mpi4py import MPI

        medians = measure_workloads(names)
        if MPI.COMM_WORLD.rank == 0:
            print(json.dumps(medians))
        return

    size = options.groups * options.group_size
    runners = {"tideover": partial(run_tideover, names, size, options.group_size)}
    if not options.no_mpich:
        runners["MPICH, same layout"] = partial(run_mpich, names, size, options.groups)
        runners["MPICH, one node"] = partial(run_mpich, names, size, 1)
    results = {label: [] for label in runners}
    for _ in range(options.repeats):
        for label, run in runners.items():
            results[label].append(run())

    print(f"Microseconds per step: median (range) of {options.repeats} alternating runs")
    print(f"{'':22}" + "".join(f"{label:>30}" for label in runners) + "   tideover / MPICH")
    for name in names:
        columns = [[run[name] * 1e6 for run in runs] for runs in results.values()]
        medians = [statistics.median(column) for column in columns]
        cells = [
            f"{median:.1f} ({min(column):.0f}-{max(column):.0f})".rjust(30)
            for median, column in zip(medians, columns, strict=True)
        ]
        ratios = "".join(f"{medians[0] / median:9.3f}" for median in medians[1:])
        print(f"{name:22}{''.join(cells)}{ratios}")


if __name__ == "__main__":
    main()
