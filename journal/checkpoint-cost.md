# The cost of a checkpoint

**Problem.** With all cores busy, a checkpoint blocked the ranks for 1.6 copies of the state and
committed after 8, against targets of 1.3 and 6. The second checkpoint added up to 31.

**Method.** `python -m benchmarks.checkpoints`: 4 nodes x 2 ranks with 128 MiB each, on 8 cores of a
32-core AMD EPYC virtual machine. The unit is one simultaneous copy, measured before each run. It
drifted between 32 and 58 ms, so differences below 20% are noise. The added time comes from the
steps' timestamps.

**Roofline** (projected). A capture is 1 unit, or none with [zero-copy](zero-copy.md). The sender's
hash reads the state once, 0.5, and the receiver copies it out of the socket and hashes it, about
1.5. That is 3 units added, or 2. The transfer shares each core with a rank, so it takes twice its
CPU time: a commit after 5 units, or 4.

## Changes

The medians of three runs, measured on an otherwise idle machine. Rows 1 and 2a alternated in one
session, and rows 2b and 3 in another.

| Version | Capture | Blocked | Wall time added | Capture to commit |
|---|---|---|---|---|
| 1. Before | copy | 1.62, 1.63, 1.44 | 3.2, 3.6, 3.2 | 8.0, 8.3, 6.9 |
| 2a. Huge pages, four streams of 512 KiB parts | copy | 1.28, 1.41, 1.14 | 3.5, 3.3, 2.9 | 9.3, 9.6, 7.5 |
| 2b. The same | copy | 1.22, 1.01, 1.68 | 1.9, 2.1, 2.8 | 7.3, 7.0, 9.0 |
| | zero-copy | 0.03 | 2.1, 1.8, 2.4 | 5.9, 6.5, 7.9 |
| 3. Parts of 2 MiB | copy | 0.99, 0.95, 1.15 | 2.2, 2.5, 2.8 | 5.3, 4.6, 5.8 |
| | zero-copy | 0.04 | 2.05, 2.1, 2.3 | 5.1, 5.2, 6.3 |

- **Huge pages** are the only change to the copy itself between rows 1 and 2a. They make a fresh
  buffer dearer: 0.5 s for 128 MiB against 0.13 s, measured once on a loaded machine.
- **The second buffers are allocated after the first capture,** not at the second cut. The worse of
  the first two checkpoints added 31, 10 and 9 units before, and 5, 4 and 3 after.
- **Striping over four streams failed by itself** (row 2a). The commit came later, although the
  transfer had twice the threads. It stays because a single huge piece needs it.
- **Larger parts** gave the gain. Parts of 512 KiB fit the L2 cache, but each takes the
  interpreter's lock about five times. The likely cause is that on a busy core each hand-off waits
  for a time slice.
- **A piece's digest is a digest of its parts' digests.** The hash threads and the streams share
  them, and the receiver sends those of its previous copy, so unchanged parts stay off the link.
  It hashes what it reuses, and fetches everything if its previous copy has become corrupt.

Not tried: `SCHED_IDLE`, since the added time is at the roofline and it would delay the commit.
Not built: sharing unchanged parts between buffers, or between checkpoints in the store.

## Other rows

One run each, on a machine with a load of 13 to 37.

| | Measured |
|---|---|
| Share of a capped link | 97.7%; the worst of 40 transfers 57%, probably one that had to allocate its buffers |
| Flush, share of its allowance, store at 250 MB/s | 95% (94.7 to 96.0) |
| Restore, share of that store | 100% |
| Flush and restore, store at 716 MB/s | 66% and 96%; the file server shared the 8 busy cores |
| Peak memory / state, copy | 5.11, and 3.10 with `--cache-memory` of 2.1 states |

Memory is anonymous and shared PSS. It leaves out 1.3 states that belong to the program: its scratch
level and its interpreters.
