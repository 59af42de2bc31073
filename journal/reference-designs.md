# Reference designs and the accounting of lost time

## Problem

Time lost means little without the alternatives on the same trace, and paired wall times of the
stencil differ by 10% between runs, while the loss to measure is 1 to 2%.

All figures below are measured in short functional runs: 4 nodes x 1 rank, 2 MB pieces, 20 ms of
sleep per step, X = 60 unless stated, one run each, on a shared 32-core machine at load 15 to 50.

## Designs A to C

They are our own implementations: subclasses of four parts of the coordinator, in
`benchmarks/designs/components.py`. A `sitecustomize` module installs them in the fork server, so the
product has no branch for them. All have the product's spare, caps, transport and failure detector.

| | Checkpoint | On a notice | Interval |
|---|---|---|---|
| A | Blocks until it is in the store, unpaced | Relaunch at once from the last commit | Daly: measured duration, one failure per 2,400 s / X |
| B | Blocks until a partner has it; background flush | The same | The same |
| C | The product's | Compute until there is a spare, save, relaunch | The product's policy, which counts sudden losses only |

The first version was slower than a competent operator's would be:

| Defect | Change | Before | After |
|---|---|---|---|
| Each relaunch initialised Numba, a fixed cost on top of the scaled 0.5 s of set-up | Initialise it in the fork server, as the product now does too | set-up 1.5 to 1.9 s | 0.7 s |
| C waited for two safe copies of every bundle, and one node received two | Send only the warned node's bundle, to the spare that will run it | notice to commit 0.48 s | 0.23 s |
| After a kill, the repair of copies shared the spare's link with its own bundle | Repair after the restore | 0.84 s | 0.32 s |
| A's upload was paced by both the client and the store | No pacing in the client | 7.4 to 8.0 s | 4.5 s (the cap allows 4.27) |

Other choices that favour A to C:

- A and B do not use the notice, but SIGTERM ends their job at once. Letting the node die silently
  would add the 2 s failure timeout, which is 120 s at full scale, to every reclaim.
- A relaunch places groups by a maximum matching with the holders of their bundles, and the one
  missing bundle is fetched during set-up. Even A's survivors restore from their local copies.
- There is no rehearsal, and bootstrap logs are neither copied nor uploaded. They are still recorded.
- The trace ends with the fault-free duration, so a slow design finishes without faults unless
  `--trace-periods` repeats it.

One choice does not: like the product, they take a checkpoint after step 0, which costs A 4.5 s.

## Accounting

The stencil's own timing file loses the times of replaced ranks. `benchmarks/timed_stencil.py` keeps
rank 0's earliest end time per step in a file mapping. It calls libc's `mmap`, because Python's keeps
a writable descriptor, which would exclude the rank from live takeover.

`benchmarks/accounting.py` takes windows from the event log, and charges each with its steps'
duration beyond the mean of the nearest quiet steps. Start-up and finish count beyond mpiexec's.

- The event log alone omits start-up, finish and slowed steps: 1.45% against 15.48% in an 82 s run,
  in which the final flush dominates.
- Anything that slows the steps outside all windows appears as communication, which is the ratio of
  the quiet step time to mpiexec's. Its noise is the spread of ten batch means within each run, and
  misses a difference in speed between the two runs; use the range over repeats for that.
- In ten paired runs, two per design, the accounted loss ranged from 14% to 41%, and the paired wall
  times exceeded it by 2.3 to 3.3 points in each. That remainder is the communication figure by
  construction, so the check is that it is the same for all designs.
- **One window per flushed checkpoint was wrong.** A later coordinator can upload the bootstrap logs again,
  which stretched that window over 90% of a run, and the machine's drift was then booked as flushes: +58 s
  in one run and -32 s in another. Each upload now has its own window, and those runs were repeated.
- Flush windows are long, so they have the most noise: -0.30 to -0.10 s per run at load 32, and
  -0.01 to 0.01 s at load 15. Negative losses are kept, since clipping would bias the sum.
