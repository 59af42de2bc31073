# The main job and its targets

## Problem

One tightly coupled, step-based simulation must run to completion on preemptible nodes, unattended,
with bit-identical output. The first user runs 5-day jobs on 64 nodes of 48 ranks, with 40 GB a node,
25 Gbit/s links, a 10 GB/s store and a reclaim every 40 minutes, 5% of them without notice.

The number that counts is **time lost** = 1 - (wall time under `mpiexec`, no faults) / (wall time under
tideover on a fault trace). The targets are 1% at that scale and 5% at 1,000 nodes.

## Options

First-order projections, with 1.2 s for one copy of the state and 30 s for a relaunch:

| Design | Lab | 1,000 nodes |
|---|---|---|
| A. Blocking write to the store, relaunch | 46% | never finishes |
| B. Blocking partner copy, relaunch | 12% | 51% |
| C. Asynchronous partner copy, checkpoint on notice, relaunch | 2.5% | 30% |
| D. Stop-and-copy takeover | 1.3% | 11% |
| E. Live takeover | 0.85% | 4.9% |

Only designs in which survivors keep running come near the targets. That rules out real MPI, whose
survivors hang when a peer dies, and so the runtime has its own transport (`transport.md`).

## Choice

Build D first, with the structure that E needs: one replay engine, one operation that assigns ranks
and loads pieces, and state machines that a simulator can drive.

No test machine holds 2.5 TB, so `benchmarks/scaled_lab.py` divides every time and each rank's bytes
by 60. Fixed costs do not shrink, so that run overstates the loss. One thing did not scale as
planned: the stencil takes 2 ms for a 14 MB block (measured), not the 17 ms that a 1 s step would give,
so per-step overhead weighs 8 times more there than in the lab.
