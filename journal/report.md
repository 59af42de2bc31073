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

These predate the changes in the next section. In the fleet's history (`tests/report/histories.py`),
GROUPS groups record each checkpoint. Store on tmpfs in 7,200 batches; 32 shared cores, load average 21.

| GROUPS | Entries | Command | Peak memory | Page |
|---|---|---|---|---|
| 20 | 1.3 million | 9.0, 8.6, 8.7 s (measured) | 0.64 GB | 902 kB |
| 100 | 4.9 million | 25.9 s (measured, once) | 2.2 GB | 902 kB |
| 1,000 | 45 million | 4 minutes (projected) | 20 GB | the same |

Chromium loads that page in 0.4 s and redraws it in 0.12 to 0.17 s. A real one-minute run gives 24 kB.

The profile at 1.3 million entries is flat: reading 3.1 s, losses 1.8 s, index 1.0 s, charts 0.8 s.
Disabling the cycle collector, alone and alternately, gave 6.8, 7.9 and 8.4 s against 10.6, 9.1 and
10.2 s.

## The event log's volume

Hand-started agents write up to one batch per node and second: about 15 million in five days on
1,000 nodes. The reader fetched them one at a time and kept every entry.

- **Merging.** A writer's log is a byte stream, and a key names a byte range of it. Every 32 segments
  the writer creates one with all their bytes, from memory, and then deletes them. That segment is
  merged again until it has 256 KiB. This runs beside the flush, so it delays no entry.
- **Crashes and readers.** After a crash, ranges overlap, and a reader takes each byte once. If a
  segment has vanished or the listing has a gap, it lists that writer again. The newest segment is
  never merged, so a listing that misses a merged one shows a gap. At worst a reader gets a prefix of
  a running writer's entries.
- **Condensing.** Dropping the per-bundle entries is not enough, since a third of the log is
  `Captured`. `condense_entries` also keeps only the first and the slowest capture of a checkpoint
  without a hold. Summary and page were identical in 89 simulated scenarios and at 64 groups below.
- An agent that leaves a job that goes on writes no `--summary`.

Not built: ranges of batch numbers, with which a reader cannot cut a merged segment at the point that
it has reached; a merge by the coordinator, which would read every batch and need fencing; compression.

`tideover report` on `python -m tests.report.histories STORE GROUPS`, which has a writer per node and
one step sample per checkpoint. "Before" is the old reader on unmerged batches. 32 shared cores, load
average 7 to 34; MinIO on loopback. Measured, unless marked.

| GROUPS, entries | Store | Before | After |
|---|---|---|---|
| 64, 2.9 million | objects | 1,053,806 | 18,964 |
| | tmpfs | 95.5, 91.4, 76.3 s; 1.33 GB | 26.7, 27.2, 27.8 s; 0.31 GB |
| | MinIO | 37 to 48 minutes (projected from 63.9, 49.3, 53.4 s for 23,393 batches) | 20.3, 17.2, 15.7 s; 0.33 GB |
| 1,000, 44 million | objects | 15 million (projected) | 89,858, with 8.0 GB |
| | directory | 20 minutes and 20 GB (projected) | 248 s; 3.4 GB (once, on disk) |
| | MinIO | 9 to 11 hours (projected) | 4 to 5 minutes (projected) |

The runs alternated with an earlier version of "after", which used `isinstance` and took 29.9, 31.3 and
33.0 s on tmpfs and 19.8, 21.7 and 20.1 s on MinIO. Merging alone gives the object counts, and
condensing alone the memory: 409,239 entries remain at 64 groups.

The 32 reader threads are a loss on tmpfs, where they contend for the interpreter lock: reading takes
14 s against 5 to 8 s with one thread. They stay for remote stores: at 30 ms per request, one thread
would need 45 minutes for 89,858 objects (projected).

## Bounded memory for `check`

`check` held every entry and every record: 3.0 GB and 232 s for half a day of 1,000 nodes. It was also
quadratic, since each reclaim scanned all releases and resumptions.

| Option | Result |
|---|---|
| Merge the writers' streams by time, and check in one pass | Not built. It must decide when no more entries about a checkpoint will come, which weakens the checks for exactly the histories that are wrong. It also uses one core. |
| A columnar engine | Not built. Every check would exist twice, since the simulator checks lists. |
| Partitions by checkpoint | Not built. The order of an instance's loads and resumptions spans checkpoints. |
| Partitions by writer | Not built. Under `tideover run` one writer has all entries. |
| Partitions by group | Chosen. Bundles and instances each belong to one group. |

Processes read shares of the segments and records, and append them by group to temporary files. They
then check about 16 MiB of the log at a time. The checks across groups use the condensed log, which now also
drops the capture and resumption of an instance that only held for another group's takeover. Those were
most of the report's 3.4 GB. The report uses the same processes.

The old and the new checker ran on 480 simulated scenarios, each complete, truncated and with 12 random
edits: 6,720 histories, of which 1,293 have a violation. One verdict differed, with a violation of P5 that only the new one
reports, for an edited hold. 960 of them also went through the temporary files, with
3 kB partitions, and gave identical findings. The 480 summaries and 160 pages were identical too.

`python -m benchmarks.event_log`, 1,000 nodes, a directory store, a shared machine. Measured.
The old commands use one core and the new ones four.

| Job | Command | Before | After |
|---|---|---|---|
| Half a day, 0.8 GB | `report` | 19.2 s; 0.41 GB | 9.6 and 9.4 s; 0.48 GB |
| | `check` | 232 s; 3.0 GB | 21.0 and 19.8 s; 0.71 GB |
| Five days, 8.1 GB | `report` | 248 s; 3.4 GB, on the earlier history above | 80 and 71 s; 1.2 GB |
| | `check` | hours; 30 GB (projected) | 283 s, beside other work, and 213 s; 1.6 GB |

On one core the half day takes 19 s and 57 s. So the report's time gains only from the processes, and
`check` gains a factor of 4 by itself. The profile is flat. Partitions of 2 or 4 MiB, and 4 reader threads
instead of 32, changed nothing.

Open: a launcher that resumes a job, `plan --job` and each agent with `--summary` read the whole log in one process.

## What the screenshots and real runs corrected

- Without a launcher, a node's lifetime ended at its last entry. An idle spare writes none, so its
  node-hours were missing, in the summary too. `lifetimes.py` uses the coordinator's membership. The
  checker keeps the old bound, since it needs to know how far a log is complete.
- The committed step stayed above the step after a revocation. It now falls with the recovery.
- The store's line set the vertical range, which flattened a zoomed rollback. It is now clipped.
- At five days each notice was hidden under its takeover's mark, and the node filter left out the
  takeover's target.
- A failure's traceback appeared three times.
