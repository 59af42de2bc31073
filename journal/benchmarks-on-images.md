# Measuring a job that runs as images

## The problem

The benchmarks kept each step's earliest end time in a shared mapping of a file outside the job. Files now roll back, and a write outside the job's
directories stops it.

| Option | Result |
|---|---|
| Print a line per step | Not built. It wakes the supervisor and the agent in every step, on the ranks' cores. |
| `StepReached` in the event log | Not built. It is a periodic sample, too coarse for a checkpoint of 0.4 s. |
| Keep the times in memory, where they roll back | Chosen. A rollback is one long step from the last kept step on, and the event log's time of the kill splits it into discarded work and recovery. |

The chosen way has two gaps: the checkpoint before a kill counts as discarded work, and a rollback to before the first step as start-up. The sum is right.

The workload became a plain C program, since an interpreter's image (90 MB, measured) exceeds the scaled lab's 14 MB per rank.

## What the port found

- `tideover plan` refused every layout, since it kept the default rank count.
- `plan --store` and the report's bill took a checkpoint's size from the final commit, which holds no process: 2.4 MB for images of 90 MB (measured).
  They now use the newest commit before the epilogue.

## Measured, beyond docs/performance.md

- At a load above 100, ROMS under `mpiexec` took about 80 s instead of 8, so no ratio from a shared machine is kept.
- A recovery of 2 ranks of 128 MiB has its pieces after 0.14 to 0.32 s, and has loaded them after 0.8 to 1.1 s. With T = 2 s a takeover holds for 3.0 s.
  So the load, not the transfer, is the largest cost on loopback. Whether it is fixed or per byte is not known; the projection takes it as per byte (14 copies).
- `communication`, 4 ranks on one node, over MPICH's time: `Allreduce` 1.13 (0.99 to 1.26) at 8 bytes and 0.87 at 64 KiB, `Sendrecv` 0.66 and 0.65.
  So these two calls do not explain the models' 1.2 to 1.5 on one node. The cause is not known.
- `storm` on 16 nodes: a flush took 4.3 s through two reclaims, with 3.2 s at the store's limit.
- `scaling 64x1` passed through all its faults, with 11.9 GiB and a start of 2.4 s.
- `plan_validation --cases sudden`, at a load of 200: 23.5% predicted, 27.0% measured.
- MOM6's `tc2` diverges by itself before day 5, also on one rank under `mpiexec`. A shorter time step gives the longer run.
