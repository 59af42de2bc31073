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

## Second run, with live takeover

Commit `bd5af37`, on the same layout, with `--takeover live` and a checkpoint every 3 s. The stencil ran
with `--land --uneven --block-size 48 --steps 32000 --output-interval 2000`: about 10 ms a step, and 19 MB
of state on one node and 2 MB on each of the others. A loop restarted an agent 6 s after its exit, and
destroyed machines were not replaced. All figures are measured, in one run, on virtual machines whose
speeds vary.

| Time | Fault | Result |
|---|---|---|
| 16 s | Notice | Live takeover; the job held for 0.03 s |
| 31 s | Notice to the coordinator, and 0.8 s later to its successor | Two handovers and two live takeovers; holds of 0.04 s and 0.35 s |
| 50 s | The coordinator and another host killed together | Rollback; running again after 1.0 s |
| 74 s | Power loss of the store, back after 14 s | The job computed on |
| 78 s | Notice during that outage | Live takeover; a hold of 0.04 s |
| 117 s | The coordinator paused for 15 s | New term, rollback; running after 8.3 s. The old one came back as a spare. |
| 144 s | Three nodes cut off for 20 s, with the store in reach | The job waited for capacity, and ran 1.2 s after the partition ended |
| 181 s | One node's outgoing packets dropped for 16 s | Rollback; running after 5.3 s |
| 208 s | One node cut off from all nodes and the store for 14 s | Rollback; running after 5.1 s |
| 264 s | A takeover's source destroyed 2 s after its notice, with 300 ms of delay on the spares | Rollback onto the target; running after 7.0 s |
| 289 s | The coordinator's machine destroyed | New term, rollback; running after 9.7 s |
| 318 s | The coordinator and another host killed together, with no spare left | Recovery began after 0.75 s; running after 11.4 s, once both agents had restarted |

The digest and all 257 output files equalled those of `mpiexec` on another machine. The job took 413 s, with
108 checkpoints, 4 takeovers, 8 rollbacks, 1,074 recomputed steps, no relaunch and no revocation. It lost
0.8 s to checkpoints, 0.5 s to takeovers, 43 s to recoveries, 11 s to recomputation and 26 s to capacity.

- The probes work across machines: the double kill did not wait for the 5 s failure timeout.
- A silent coordinator costs 1.5 failure timeouts: the new term began after 7.4 s and 7.7 s.
- `tideover check` found no violation. As in the first run, the node that exited during the store's outage
  never wrote its last entries, so one commit, one switch and two captures could not be verified.
- That agent exited with code 1 instead of 75, because `--summary` could not read the store.
- `promise_audit --history` passed without examining any event: "0 committed bundles verified". It read
  `events/*/*.jsonl`, and the agents write one level deeper. On a copy with that level removed it verified
  982 of 984 bundles and 9 generations, with no violation.
- The destroyed source's shadow had not started yet, so a loss during replay remains untested here.

## 8, 64 and 250 machines with large state

`docs/performance.md` has the figures. The rehearsal on 8 machines never used live takeover, and lost 25 s per reclaim.
Each change below was measured only together with the ones before it, in one run.

| Finding | Cause | Change |
|---|---|---|
| Every notice was urgent at once | The margin was twice the commit latency of the job's slowest link: 44 s there, and 15 to 30 s on the others. | The margin uses the links of the warned node's holders, with the slowest link as a floor. At 64 machines, 3 of 3 reclaims were then live. |
| One stream carried 50 to 190 MB/s, and four 100 to 250 | A wave had one stream per rank, and a wave of large pieces has one rank. | Up to four streams, one per 32 MiB. |
| A pause turned into a rollback after 20 s, with no step lost | Survivors reconnected to a moved group at the route change, but its instance accepts nothing until the hold ends. | They reconnect when they resume. The next run held for 68 s after a route change, with no rollback. |
| The first replacements of a batch took two groups each; moving them again cost 19 and 27 s | The pack delay had expired, and only the new nodes had free memory. | A packing host must have been a member for the pack delay. Tested in the simulator only. |
| Small store requests timed out during a flush capped at 600 MB/s | MinIO took about 400 MB/s. | With the adaptive pacing and no cap there was no timeout in the first 145 s, at 300 MB/s. |
| The silent loss of the coordinator of 250 machines cost 391 s | All nodes polled and campaigned at once, the file server stayed saturated, and each candidate repeated its write after every timeout. | The bound on leaderless nodes' requests (`store-level.md`), and a read of the slot before an append is repeated: 11.5 s. |

A wrong guess: that the congestion control limited the copies. Reno, CUBIC and BBR, and 4 or 12 streams, all gave 55 to 260 MB/s,
depending on the pair of machines. The links were the limit.

Not followed up:

- One reclaim's checkpoint was still being copied when its node was destroyed, and committed 12 s after that loss was seen. The
  replacement fetched older checkpoints' bundles at the same time.
- One of 11 checkpoints at 250 machines stalled the job for 5.9 s, 23 s after the long election.

The later moves in the manual's burst of 8 reclaims undid the packing of ranks onto the first replacements. Both runs
precede the rule that prevents it.
