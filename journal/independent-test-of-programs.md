# Independent test with new programs

An independent tester (a language model) tested the claim that a program under `tideover run` gives the output of `mpiexec` through faults, or stops early by name.
It read the manual, and neither the source nor the corpus, before it wrote the programs. They are not in the repository. All figures are measured.

## Programs

Most advance a chaotic coupled map, so that one wrong bit spreads. They have 2 to 7 ranks on 2 or 3 nodes, and no gates. Builds use MPICH unless Open MPI is named.

| Language | Program |
|---|---|
| Python | A compressed netCDF4 history that stays open, rotating logs, uneven load |
| Python | A `multiprocessing.Pool` that recycles its workers; pandas appends to gzip files |
| Python | SQLite with a write-ahead log and one database for all ranks; shell pipelines in temporary directories |
| Python | An h5py writer thread, asyncio with a thread pool, SciPy's FFT |
| Python | A task farm on `mpi4py.futures`, with `solve_ivp` and matplotlib |
| `job.run` | One zarr array that all ranks write and read |
| `job.run` | Parallel cached numba kernels and numba's generator; particles move between ranks |
| `job.run` | Lazily read xarray forcing, and time means that are merged after the run |
| `job.run` | A SuperLU factorization, global generators, a memory-mapped output, `until` |
| `job.run` | Messages received three steps late, a gzip child on a pipe, an open MPI-IO file |
| C | OpenMP with a dynamic schedule |
| C | Two pthreads with `THREAD_MULTIPLE`, under a profiling timer |
| C, Open MPI | MPI-IO with subarray views, ordered writes and reads of earlier records |
| C | Fences, and a task counter with passive-target locks |
| C, Open MPI | A shared window of 16 MB, on 5 ranks |
| C, Open MPI | An I/O server that probes an intercommunicator |
| C, Open MPI | Persistent halo exchanges with no collective, and a mapped output |
| C | Always-posted receives, `Bsend`, a lagging `Iallreduce`, moving load |
| C | Messages of 8 to 24 MB |
| C | Directories that one rank renames for all, symbolic links, `flock`, `system` |
| Fortran, `mpif.h` | A namelist, and one direct-access file for all ranks |
| Fortran, `use mpi`, Open MPI | A scratch unit that is read backwards and truncated |
| Fortran, `mpif.h` | A line of standard input in each step |
| Fortran, `mpi_f08` | OpenMP, and nonblocking transfers of strided sections |
| Fortran, `use mpi`, Open MPI | `execute_command_line` archives and removes all ranks' files |
| Fortran, `mpi_f08`, Open MPI | A Cartesian topology, neighbour collectives, stream access, uneven load |
| Fortran, `use mpi` | Ranks append to one file in turn, and record its size |
| Fortran, `mpi_f08` | Post-start-complete-wait, and nonblocking MPI-IO |
| Coupled | Fortran, C and Python on 3 + 3 + 1 ranks, with `-wdir` and `-env` |
| Wrapper, Open MPI | A bash script runs a model in `mktemp -d` through `tee`, and copies the results back |

Five came later: parallel HDF5 with compression, and, in a second Python environment, JAX; polars with pyarrow and DuckDB; joblib with dask; and a `multiprocessing` manager with shared memory.

## Method

Each job had three invocations of one command: a reclaim, a kill and Ctrl-C; a reclaim of rank 0's node and SIGKILL to every process; and further faults until the end.
In round 1 those were a kill and a reclaim, with a checkpoint every second. Rounds 2 and 3 had a checkpoint every 300 ms, nine random faults (short notices, double losses, pauses,
partitions, kills during a commit or a restore), and a kill during the final output. Every file was compared with that of `mpiexec` byte for byte, and each rank's lines with `tideover logs`
or with standard output without the repeats of finding 7.

## Results

| Round | Commit | Programs | Exact | Refused early | Stopped late | Hung | Wrong | Takeovers, rollbacks |
|---|---|---|---|---|---|---|---|---|
| 1, the first 30 unadapted | `d0853483` | 30 | 29 | 0 | 1 (finding 1) | 0 | 0 | 54, 57 |
| 2 | `185d0287` | 25 | 23 | 0 | 2 (finding 5) | 0 | 0 | 95, 109 |
| 3 | `f3201bc6` | 35 | 33 | 1 (finding 5, a false stop) | 0 | 1 (finding 6) | 0 | 76, 121 |

The fault counts come from the summaries, which a killed launcher does not write. Round 2 ran only a part of the programs. Its counts of faults include a few more runs that had no valid reference.
The disk filled up during it: four jobs stopped with that cause, and the same command finished them exactly.

Limits of this evidence:

- The machine's load was 40 to 380, so some faults hit the start-up. In round 1, three programs got only one kill, at step 0, and the other 27 got every kind of fault.
- The summary confirms repeated steps for 17 programs in round 1, and for 21 of the 30 in some round. Several others have no collective of all ranks, so no steps are counted.
- Seven references of round 1 were repeated: `mpiexec` mixed the ranks' lines, rejected a long standard input, timed out, or loaded two builds of MPICH. The jobs' outputs were not recomputed.
- In round 3 the driver's timeout killed three jobs that were making progress. They were resumed, and count as exact.
- The first kernel converged to a fixed point, which would have hidden errors. It was replaced before round 1.

## Findings

| | Finding | State at the last run |
|---|---|---|
| 1 | Ranks had neither `PMI_RANK` nor `OMPI_COMM_WORLD_RANK`, so the wrapper's ranks chose one file name, and it failed at its end. | Exact at `f3201bc6` |
| 2 | After an edit of a namelist or an imported module, the command of a finished job exited with 0 and left the old output. | The namelist is refused by name at `f3201bc6`. A changed environment variable is still not compared. |
| 3 | `--restart-from` with `job.run` silently differed from one longer run: MPI-IO's shared and individual pointers restarted at 0 and overwrote records, a window's memory was reset, an open SQLite transaction lost 49 of 500 rows, and pyplot's figures were lost. | Refused by name at `f3201bc6`, also with the handle in `state`. The individual pointer was not run again. |
| 4 | `--restart-from` refused programs that only read an xarray dataset or wrote a zarr array. | Both equal one longer run at `f3201bc6` |
| 5 | A job stopped when uv created an unrelated environment, because a new hard link changes a file's change time. | Fixed at `d3fc8e3c`; the same test fails at `f3201bc6` |
| 6 | No deadlock is reported if a waiting rank has an idle `multiprocessing.Pool`. Another rank had an uncaught exception and waited in `MPI_Finalize`, and the job stayed "running". The exception was a race in CPython's pool that also occurs without tideover. With an idle thread the deadlock is named. | Open at `a500b64b` |
| 7 | After SIGKILL to the launcher, the resume prints some lines again. `tideover logs` has each once. | Documented |
| 8 | A killed node could print a traceback of its FUSE connection, a gfortran error was quoted by its last stack frame, and `-ppn` and `-genv` were unknown. | Changed in the source; not run again |
| 9 | Files written to an existing directory below `/tmp` are dropped, and the job says that it wrote no files. A sparse file of 3 GiB is published at its full size. | The first is documented. Both seen once, at `65d4e4db` and `185d0287`. |

These behaved as the manual says: chains of `--restart-from` without `job.run`; imports of dataclasses, sets, sparse and masked arrays, data frames, CSV readers and memory maps; refusals for closures,
iterators, SciPy solvers and gzip streams; `verify`, with its verdicts for an unseeded generator and for C's `rand` under `--state-only`; changed large inputs, modules, libraries and tools
between a stop and a resume; the inbox; a second launcher; an open TCP socket; and writes outside the job's directories. `export` ran without an error, but its values were not compared.
