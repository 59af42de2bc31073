# Why real models were slower on one node

## Problem

On one node MITgcm, ROMS and MOM6 took 1.2 to 1.5 times MPICH's step time, although single MPI calls were level. The cause was unknown.

All figures are measured on a 32-core Xeon virtual machine, with 4 ranks on 4 cores, beside other work on the other cores.
`benchmarks.model --turns` is new: a preloaded library lets an unmodified model step in shuffled turns.

## Where the time went

| Model | Ratio | Evidence | Cause |
|---|---|---|---|
| MITgcm, tiles of 31 x 31, steps of 7 ms | 1.32 (1.29 to 1.35) | 1.02 with its monitor off. A scheduler trace. | Each rank writes 8 KB of log in each step. The first `write` took 300 us of cold interpreter. Its reply woke a rank on the server's core, which preempted the server for 0.2 to 2 ms while the other three waited. |
| MOM6, `tc2` | 1.32 (1.28 to 1.36) | `perf`: interpreters had 7% of the four cores. | It prints 12,000 lines a second. Each woke the supervisor, the agent and the launcher on the ranks' cores. |
| ROMS, 27 MB/s of output | 1.10 to 1.15 | `strace`: 85,000 reads and writes in 1,440 steps | NetCDF's classic format alternates reads and writes of 8 KB, whatever `st_blksize` says. |
| FESOM2 | 1.00 (0.98 to 1.02) | | None on this machine. |

The roofline of a FUSE call is two context switches and two system calls in the server: about 7 us on one core, and 30 to 60 us more
if the writer's virtual CPU halts meanwhile. A write to a local disk takes 2 to 10 us.

## Changes

| Change | Model | Before | After |
|---|---|---|---|
| Adjacent writes are answered in the selector and applied together; other reads and writes start without a task | MITgcm | 1.32 | 1.14 (1.12 to 1.16) |
| A bound rank has `SCHED_BATCH`, so its wake-up does not preempt the server | MITgcm | 1.14 | 1.06 (1.04 to 1.08) |
| A rank that prints often is read in batches, at aligned ticks | MOM6 | 1.32 | 0.95 (0.95 to 0.96) |
| Adjacent reads come from one larger read, and leave the deferred writes pending | ROMS | 1.15 (1.06 to 1.28) | 1.04 (0.96 to 1.12) |

The deferral is exact because it has no thread and no timer. It lives inside the event loop's `select`, which applies the writes before it returns.
The writes run through the ordinary handler, and keep their own time.

## Results

At equal page sizes, in turns, with 95% intervals. The control, MPICH against itself, gave 1.01 (0.99 to 1.04) in the first series and 0.96 (0.90 to 1.01) in this one.
So these figures do not resolve a few percent. The load was 30 to 100.

| Model | One node | Two nodes |
|---|---|---|
| MITgcm, 31 x 31 | 1.07 (1.00 to 1.12); 1.06 in two earlier runs | 0.86 (0.81 to 0.92) |
| MITgcm, 120 x 120 | 1.01 (0.98 to 1.04) | |
| ROMS | 1.03 (0.99 to 1.07); 1.04 and 1.10 earlier | 0.97 (0.91 to 1.04) |
| MOM6 | 0.96 (0.93 to 0.99) | 0.72 (0.58 to 0.79), on contended cores |
| FESOM2, 2 ranks | 1.02 (0.99 to 1.05) | 0.97 (0.87 to 1.08) |

Debian's LAMMPS, which nothing was tuned to, took 2.15 s against 2.24 s under Open MPI in one run, with equal printed energies.
MITgcm on 32 ranks of one node is **not resolved**: two single pairs of short whole runs gave 0.72 and 2.08, and MPICH's own step differed by 2.5 times between them.
Both include the final output, which 32 ranks write through one interpreter.

What stands in the way: MITgcm without its log takes 1.00 (0.97 to 1.04), so the rest is still its writes. One server answers the ranks in turn, and the trace shows
30 to 50 us for each wake-up of a halted virtual CPU. That grows with the ranks of a node. Only a server on each core would avoid it.

## Not built

| Option | Why not |
|---|---|
| `FUSE_WRITEBACK_CACHE` | It holds for the whole mount, and the kernel then ignores the sizes that other groups cause. |
| FUSE passthrough, FUSE over io_uring | They need a capability of the initial namespace, and a module parameter. |
| A larger `GFORTRAN_FORMATTED_BUFFER_SIZE` | A crash would lose more of the log than under `mpiexec`. |
| Intercepting `write` in the client | It cannot know what a descriptor is after `dup`, `fork` or a raw system call. |
| A native thread in front of the server | Every other request would take one more hop, and the tables would need a lock. |

## Wrong guesses

- seccomp, `LD_AUDIT`, the CPU clocks and cache misses of the engine together stay within the 2% of the run without a log.
- The hashing and the upload of ROMS's output looked expensive in a trace. They had a tenth of the CPU time of the small requests.
- Turns hide work that a timer starts, such as uploads and batches of lines, since overdue timers fire before a turn. Whole runs must confirm them, and have not yet: `perf` shows the interpreters at 1.1% of MOM6's cores instead of 7%.
- Ratios of 2 to 3.6 on a loaded machine looked like an effect of huge pages, and then of `SCHED_BATCH`. The cause was a permanent nice value on the ranks' autogroups:
  a test loop took 473 us with it, 130 without, and 107 to 163 under MPICH.
