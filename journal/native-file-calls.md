# Native reads and writes, and leases of ranges

## Problem

A small `pread` or `pwrite` took 90 to 120 us on a group's own file, and 500 to 650 us on another group's. So the tiles of a shared file, HDF5's independent rows and a file that all ranks read
took 100 to 700 times as long as under `mpiexec`.

All figures are measured on 6 cores of a Xeon virtual machine. The load of its 32 cores was 7 to 80, and other work shared those 6 at times, so single runs differ by a factor of two.

## The limit, and where the time went

A call through FUSE needs two context switches and three system calls of the server.

| 512 bytes, one rank, answered by native code | us |
|---|---|
| The server on the rank's core: the limit | 5 to 6.5 |
| On another core, both kept from halting by idle spinners | 8.4 |
| On another core, the server spinning | 18 to 20 |
| On another core, both sleeping (8 KB) | 67 |

So the interpreter was the smaller part. Each wake-up of a halted virtual CPU takes about 25 us, and 9 to 30 us of that in the waker (`perf`). A call to another group adds four wake-ups and two event loops.

## Changes

Each row is timed against the one before it, in single runs of `benchmarks/programs/file_workloads.c`, in microseconds for each call of a rank.

| Change | Workload | Before | After |
|---|---|---|---|
| A native loop answers from *slots*: ranges that can be written without a wait, and copies of ranges | `records`, `scatter`; 2 nodes of 2 ranks | 92, 119 | 67, 80 |
| Write leases | `tiles`; the same | 644 | 179 |
| Read leases | `retiles`, `reread`; the same | 483, 508 | 66, 80 |
| The server spins for 200 us after short waits | `records`; 1 rank, 2 ranks | 67, 72 | 25, 31 |
| It waits on the core of a bound thread that calls alone | `records`, `tiles`; 1 rank | 24, 17 | 11, 6.4 |

The replies and timers of uploads also no longer apply the logged writes of all files. That was not timed by itself.

**A slot** lasts until any other code can use a file, as the [deferred writes](file-calls-in-steps.md) did that it replaces. So the tables need no lock, and no snapshot knows of it.

**A write lease** covers the rows that a thread is predicted to write: a start, an end, a stride and a size. The home gives each byte to one lease, and recalls it for any other use of the byte, the size or the times.
A wrong prediction costs only time. A group returns its leases before a cut, before the pause of a switch and in `close`, so the format is unchanged. A return never waits for the store: the write that asks for the lease does, and a home grants at most 32 MiB.

**A read lease** is a copy of 64 KiB to 1 MiB that all ranks of a group share. A change recalls it before it returns. Both kinds back off where they are recalled unused, and a file that has been mapped gets neither.

## Results

Three alternating runs at a load of 53 to 82, in seconds, on 2 nodes of 2 ranks. The program checks each read, and `python -m benchmarks.run_directory job WORKLOAD...` compares the files.

| Workload | `mpiexec` | bba3f8ca | Now |
|---|---|---|---|
| `records:64`: a file for each rank, as NetCDF writes it | 0.04 to 0.09 | 0.85 to 1.82 | 0.57 to 0.99 |
| `scatter:4` | 0.01 to 0.04 | 1.83 to 2.95 | 0.69 to 1.00 |
| `tiles:2`: rows of one file | 0.02 | 2.83 to 3.66 | 0.37 to 0.52 |
| `retiles:2`: another rank's rows | 0.003 to 0.008 | 1.93 to 2.80 | 0.07 to 0.27 |
| `reread:16`: all read one file | 0.004 to 0.007 | 1.16 to 1.53 | 0.09 to 0.12 |
| `own:128`: writes of 1 MiB | 0.04 to 0.12 | 0.38 to 0.54 | 0.44 to 0.64 |
| `slabs:64`: the same, in one file | 0.08 to 0.10 | 0.42 to 0.95 | 0.62 to 0.77 |
| `logging_solver 800 8191`, 6 ranks on one node: the median step in ms | 2.0 to 3.2 | 4.0 to 8.0, on contended cores; 3.4 and 3.6 before | 2.1 to 3.0 |

The steps of ROMS with 277 MB of output took 13.9 s under `mpiexec`, 19.3 s with bba3f8ca and 14.8 s now, in one run each at a load of 57. None of these resolves 2%.

**Writes of 1 MiB are 10 to 35% slower than with bba3f8ca** in further series, and the cause is not isolated. The server's CPU time was equal in one profile (1.12 s against 1.14 for 768 MiB), and the uploads have changed in between too.
Turning the spin off, applying each large write at once, and reserving the rest of its block changed nothing.

## Not built, or not kept

| Option | Why not |
|---|---|
| Write-behind without leases, merged by timestamps | Two groups' writes to one byte would be ordered by their clocks. NetCDF's fill values make that an ordinary case. |
| Leases of whole blocks | Each block of a tiled file has the rows of several nodes. |
| The kernel's page cache for readers | Fortran opens its files for update, and each write elsewhere would wait for an invalidation in a thread. |
| `FOPEN_PARALLEL_DIRECT_WRITES` | `tiles` took 1.37 to 2.32 s with it, and 1.37 to 1.66 without: writes that extend the file still take the inode's lock. |
| A server thread on each core | The kernel wakes an arbitrary reader of the device, so only spinning threads would get their own rank's request. A preempted one would stall the others. |
| `mallopt` against the heap's trimming | The page faults of remote 1 MiB transfers fell from 9% to 2% of the server's samples, and their time did not. |

## Wrong guesses

- Native code alone was expected to give a factor of ten. It gave 1.4, since the wake-ups remained.
- The first spin started after three short waits. Six ranks that log once in a step can reach that, and the vain spin then delays one of them. Now twelve must have paid for it.
- Large writes were thought to be slower because their data was joined. They are now applied from the log, which has not closed that gap.

## What stands in the way

- **ROMS's 2%.** NetCDF makes 256 calls for each MiB. At the limit above they take 1.5 ms, and the bytes 1.2 ms more, against 0.6 ms under `mpiexec`. At 27 MB/s that projects to 5%.
- **48 ranks that log in each step of 4 ms.** One thread still wakes each writer, at 9 us or more, and hashes and stores 0.4 MB. That projects to 0.9 ms or more in each step. It was not measured on that many cores.
- **Large transfers.** Of the server's 1.2 ms for each MiB, the disk cache's write takes 0.4, copies and their page faults 0.3, and the hashes 0.1. A large remote transfer is about twelve copies in sequence, with no pipeline.
- The kernel serializes a node's writes to one file, at two wake-ups each.
