# MITgcm on 32 ranks: the ranks' logs

## Problem

Two short pairs of runs on 32 ranks gave 0.72 and 2.08 of MPICH's step time. `benchmarks/programs/logging_solver.c` has MITgcm's calls and writes: 180 small sums and exchanges,
and 8 KB of log for each rank, in a step of 4 ms. On an EPYC virtual machine with a rank on each of 32 cores, in the two least disturbed runs (median step in ms):

| | MPICH | tideover |
|---|---|---|
| Without the log | 4.1, 6.1 | 3.5, 3.9 |
| With it | 4.3, 4.5 | 8.4, 7.9 |

So the cause was neither the binding nor the engine. Each write added 140 us, and the node's one file server takes them in turn. A sequence of
`epoll_wait`, `readv` and `writev` takes about 8 us.

## Cause

[Deferred writes](file-calls-in-steps.md) are applied before any other code of the server runs. Once 16 MB were dirty, every write that found no room sealed only one block, and the seal,
the timer and the reply of its upload each applied the runs of all 32 files. So a run held about one write, and `perf` showed 72% of the server in the interpreter.

## Changes

CPU time of the server for a write of 8 KB, with 4 ranks that write 32 files, on a Xeon virtual machine at a load of 160:

| Change | us | Kept |
|---|---|---|
| Before | 93, 100 | |
| Seal half of the dirty blocks at once, so that their uploads coincide | 38; 21 to 29 at a lower load | Yes |
| Also let requests wait for the fast path while the loop has other work | 38 | No |
| Also keep freed memory in the C heap (`M_TRIM_THRESHOLD`) | 25 and 21, against 29 and 21 | No |
| Bind the server to the core of a single writer | 26 to 37 per call, against 31 to 47 | No: the scheduler mostly keeps it there already. |

**The gain on 32 cores is not confirmed.** The server's 0.7 to 1.2 ms per step, and the agent's 0.5, project to 1.1 to 1.3 of MPICH's step. The repeat on the EPYC machine met a contended host:
MPICH's own mean step was 11 and 15 ms, once it timed out, and tideover on one node did not end 1,000 steps within 25 s in any of three runs. On four nodes it took 18 and 19 ms, against MPICH's 21 and 37.
On 4 cores of the Xeon, 32 ranks without the computation wrote 428 MB of correct logs in 19 s.

## Wrong guesses

- The ranks were thought to sleep in their waits after the server had taken their core. They slept once per step, in the write.
- A restored model was thought to step slower, since `fstat` then takes 200 us. In their time loops MITgcm and ROMS make no such call, and MOM6 about ten a second (`strace`).
  That is 0.2% at most (projected).

## What stands in the way

The server and the agent need about 5 ns of CPU for each byte, and with a rank on every core that delays all ranks. Under `mpiexec` each rank pays about 1 ns for its own bytes, in parallel.
A writer's virtual CPU also halts during each call, which takes milliseconds on a contended host.
