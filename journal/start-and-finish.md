# The start and the finish of a short job

## Problem

A program with heavy output may take 1.3 times `mpiexec`'s time plus 4 s. Jobs of conda-forge's netCDF4 spent 5.5 to 7.9 s outside their file calls.
All figures are measured, with 4 ranks on 2 nodes and one spare, on 6 cores of a shared 32-core virtual machine, with a directory store.

## Where the time went

Seconds in single runs at a load of 25, from the event log. The program writes and reads 34 MB of netCDF-4, and takes 0.6 s under `mpiexec`, which is the limit.

| Phase | Before | After |
|---|---|---|
| The launcher: imports, the probes of the kernel and the CPU, the software check | 3.7 | 1.5 |
| The nodes start their supervisors, and commit the state before the launch | 0.8 | 0.4 |
| The program's imports, until its first collective | 1.1 | 1.0 |
| The first checkpoint with pages, and the file calls | 0.7 | 0.7 |
| The final commit, the publication, the flush and the exit | 0.6 | 0.6 |
| Whole command | 6.9 | 4.3 |

The finish and the poll intervals were the first suspects, and wrongly: the coordinator starts the ranks 30 ms after the nodes.

## Changes

Single runs, unless a range is given.

| Change | Measure | Before | After |
|---|---|---|---|
| An editable installation compiles the MPI client. `uv sync` takes that time instead. | The first job of a checkout | 29 s for the program above | 2.6 s for `true` |
| It also compiles the bytecode. With `PYTHONDONTWRITEBYTECODE`, each process of each job did. | `true`; the program above | 5.3 s; 6.9 s | 3.75 s; 5.5 s |
| The software check hashes small files in threads only while it reads the disk. With cached files, they passed the GIL. | The check, with 6,800 files of no package | 1.9 to 2.1 s | 0.9 to 1.1 s |
| A subprocess lists the software while the launcher imports. The record still precedes the launch. | Until the first node starts | 1.9 to 2.5 s | 1.3 to 1.5 s |
| The engine sends a request with `MSG_DONTWAIT` first, which the tracer does not stop in a process with threads. | ADIOS2, a node's stopped sends; its writes | 5,900; 3.1 to 4.3 s | None by design; 2.9 s |
| The directory store syncs a common parent of several directories once. | OpenFOAM, 2,400 files, from its last steps to the exit | 3.9 s | 2.6 s, which the disk's load may explain |

## Results

Seconds of the whole command, in alternating runs at a load of 32 to 69. Other jobs used up to 80% of the same cores at times, which slows these jobs more than `mpiexec`.
The last column has single runs on idle cores, before the last three changes. The column of now has the other changes of this release too.

| Program | `bba3f8ca` | Now | `mpiexec` | Check | Idle cores; `mpiexec` |
|---|---|---|---|---|---|
| `true` | 3.5, 3.4, 3.7 | 2.4, 2.3, 2.3 | 0 | | |
| netCDF-4, as above | 15.0, 16.6, 16.1 | 4.5, 5.4, 5.0 | 0.6, 0.6, 0.6 | Values read back | |
| OpenFOAM, 100 written steps | 20.3, 20.3, 21.3 | 16.8, 25.7, 20.1 | 5.6, 5.9 | Last velocity field equal to `mpiexec`'s | 16.5; 4.4 |
| Quantum ESPRESSO, 6 steps | | 5.4, 10.3, 7.6 | 2.5, 2.4 | Printed energies equal | 5.1; 2.1 |
| h5py, 3,000 small datasets | | 16.8, 22.1, 18.2 | 3.0, 3.0 | Values read back | 9.6; 2.3 |
| ADIOS2, 100 steps, 640 MB | | 13.2, 13.9, 13.3 | 1.5, 1.6 | Values read back | 8.3; 1.1 |
| PETSc, 90 files of three viewers | | 11.8, 10.9, 15.5 | 1.3, 1.1 | Values read back; binary files equal | 8.2; 0.9 |
| Meep, about 100 HDF5 outputs | | 16.6, 18.6, 16.1 | 2.2, 1.9 | One field equal | 11.0; 1.9 |

The netCDF-4 job is at the target, and Quantum ESPRESSO met it on idle cores. The other five miss it.

## What stands in the way

- **OpenFOAM:** the kernel may cache no name of the shared tree, so each component of each path is a request: 18,000 on a node for 1,200 files and 600 directories, which last 2.8 s together.
  Cached directory entries need an invalidation that waits for the parent's lock, while the caller may hold it. The publication syncs each file.
- **h5py:** 4,400 to 4,900 small, irregular writes of a node reach the Python handler, and take 0.45 ms each if another node has the file.
- **ADIOS2** creates and frees shared windows in each step. That is 5,600 calls to a node's supervisor in 100 steps, and 1 s of its CPU time.
- **PETSc** opens many small files with MPI-IO. **Meep** needs about 1,000 leases on a node, and its imports 2,400 lookups. See [MPI-IO](mpi-io.md).
- The first checkpoint with pages stops Meep for 0.3 s. It stays, since it measures the costs and finds obstacles early.
- A record of the software that is made while the ranks run would save at most 0.4 s more. It would miss a change between a library's load and the record.
