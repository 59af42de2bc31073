# Faults on separate machines

## Problem

On one machine a partition is a socket filter and a lost node is a signal. Real links, real silence and
a real loss of unsynced writes had never been tried.

## Run

Ten agents on ten 2-core virtual machines (8 nodes of 2 ranks, and 2 spares), and `tideover store serve`
on an eleventh; round trips of 2 ms. The stencil ran 24,000 steps with a land mask and 193 output
files, with a checkpoint every 3 s. Nobody restarted the job. All figures are measured, in one run.

| Time | Fault | Result |
|---|---|---|
| 1 s | Notice | Takeover by a spare; the job held for 0.22 s |
| 15 s | The coordinator's machine destroyed | New term, rollback in place |
| 35 s | Two nodes cut off for 20 s, with the store in reach | The job waited for capacity, and went on after the partition |
| 70 s | The new coordinator paused for 15 s | Another term, rollback; the old one woke and resigned |
| 95 s | Power loss of the store, back after 12 s | The job computed on; the undecided append was retried |
| 99 s | Notice during that outage | Takeover with no repeated step |
| 135 s | One node's outgoing packets dropped for 18 s | Removed after 5 s, rollback, back as a spare |
| 165 s | The coordinator cut off from one node for 25 s | The same |
| 200 s | Another machine destroyed | Rollback in place |

The digest and all output files equalled those of `mpiexec` on another machine, and no commit was revoked.

## What it showed

- `tideover check` found no violation, and could not verify one commit and two captures. The warned node
  exited during the store's outage, so its last event log entries were never written.
- The paused coordinator woke, saw its members' connections close, and reported them all as lost before it
  read the log. It now reads the log first (`simulator.md`).
- A silent loss costs the 5 s failure timeout before anything else happens. That is most of a recovery.
