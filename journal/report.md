# The run report

## Problem

One page has to explain both a one-minute run and five days on 1,000 nodes: about 3,800 node
lifetimes and 2,800 reclaims. At that size a pixel is 7 minutes and a rollback takes half a minute.

## Options

| Option | Result |
|---|---|
| Static SVG, a row per node | Not built. 61,000 pixels high, and no rollback is a pixel wide. |
| Static SVG, successive nodes share a row | Not built. Still 1,000 rows. |
| Embedded JSON, and a script that draws the selected time range and 32 nodes | Chosen. The element count depends on the window, and labels keep their size in a narrow one. |

Figures and tables are rendered by the template from `summary.py` and `losses.py`, so they need no
script and agree with `--summary`. The step is downsampled to 4,000 points plus the corners of each
interruption, and commits to 20,000.

## Measurements

`python -m tests.report.histories DIRECTORY GROUPS` generates the fleet's history, in which GROUPS
groups record each checkpoint. Store on tmpfs in 7,200 batches; 32 shared cores, load average 21.

| GROUPS | Entries | Command | Peak memory | Page |
|---|---|---|---|---|
| 20 | 1.3 million | 9.0, 8.6, 8.7 s (measured) | 0.64 GB | 902 kB |
| 100 | 4.9 million | 25.9 s (measured, once) | 2.2 GB | 902 kB |
| 1,000 | 45 million | 4 minutes (projected) | 20 GB | the same |

Chromium loads that page in 0.4 s and redraws it in 0.12 to 0.17 s. A real one-minute run gives 24 kB.

The profile at 1.3 million entries is flat: reading 3.1 s, losses 1.8 s, index 1.0 s, charts 0.8 s.
Disabling the cycle collector, alone and alternately, gave 6.8, 7.9 and 8.4 s against 10.6, 9.1 and
10.2 s.

## Open: the event log's volume

`read_events` holds every entry in memory and fetches the batches one at a time. Hand-started agents
write up to one batch per node and second, so a real fleet has at least 14 million of them (1,000
nodes times 14,000 checkpoints). That is projected at 40 minutes from a directory (0.17 ms each,
under the profiler) and days from S3. Concurrent reads would help a small job. A fleet needs
compaction of the batches, and a reader that drops the per-bundle entries.

## What the screenshots and real runs corrected

- Without a launcher, a node's lifetime ended at its last entry. An idle spare writes none, so its
  node-hours were missing, in the summary too. `lifetimes.py` uses the coordinator's membership. The
  checker keeps the old bound, since it needs to know how far a log is complete.
- The committed step stayed above the step after a revocation. It now falls with the recovery.
- The store's line set the vertical range, which flattened a zoomed rollback. It is now clipped.
- At five days each notice was hidden under its takeover's mark, and the node filter left out the
  takeover's target.
- A failure's traceback appeared three times.
