# Zero-copy capture

**Problem.** A capture stopped every rank for one copy of its state, about 50 ms for 128 MiB a rank.
A program that rotates time levels writes a whole new level in each step anyway.

## Options

| Option | Verdict |
|---|---|
| Pin the retired level and hand the program a third array | Not built. Views, halo exchanges and persistent requests are bound to the two levels, a piece would become a list of segments in every transfer path, and each rank needs another level. |
| Pin the level and copy it in a background thread | Not built. It hides the pause, but with all cores busy the copy costs the same. |
| Protect the pinned level with `mprotect` | Not built. A write would end the rank with SIGSEGV, where copy-on-write makes the same write correct. |
| **Exchange the pages behind the array** | Chosen. The address stays, a piece stays one range of bytes, and no level is added. |

In the step before the cut, `job.discard` parks the array's pages with `mremap` and maps the piece's
buffer in their place. The capture maps the same range privately, and the next `discard` moves the
parked pages back. The agent retains the buffer until then.

## What it depends on

**Huge pages.** CPU time for one array of 128 MiB, measured once on Linux 7.3:

| | Map the buffer | Make it private | Extra for the first read | Move back | One copy |
|---|---|---|---|---|---|
| 4 KiB pages | 28 ms | 8.1 ms | 13 ms | 7.3 ms | 12.5 ms |
| 2 MiB pages | 0.2 ms | 0.1 ms | 0.5 ms | 0.2 ms | 10 to 12 ms |

With small pages the exchange costs four copies, so the rank pins only into a buffer whose
`MADV_COLLAPSE` succeeded.

**A fixed offset.** The array is placed before the header's size is known, so the data now comes
first in a state, and the state first in a piece.

**An early request.** The cut moves one step further away. That was too little at 50 ms a step: a
step sometimes began before the request arrived, and that rank copied. Steps below 0.25 s get two.

**Detecting misuse.** The only misuse left is to rely on a discarded array's contents. NaN markers
in all items and a search for them cost two passes, as much as the copy that is saved, so only steps
0 and 1 do that. Later steps use 64 moving samples. The first version compared the whole array at
once, and `malloc` kept the temporary: 16 MB a rank.

## Result

Measured with `python -m benchmarks.checkpoints`; the medians of three runs, as in
[checkpoint-cost.md](checkpoint-cost.md).

| | Copy | Zero-copy |
|---|---|---|
| Ranks blocked | 52, 50, 49 ms | 1.33, 1.42, 1.23 ms |
| Wall time added / one copy | 2.2, 2.5, 2.8 | 2.05, 2.1, 2.3 |
| The same in ms | 116, 131, 119 | 78, 94, 78 |
| Peak memory / state (one run) | 5.11 | 5.27 |

**The target of 1 ms is missed** for the slowest of 8 ranks. No part of the pause depends on the
array's size. With the caches emptied by the step, a typical rank needs 0.25 ms to describe the
state, 0.27 ms to check the open files, up to 0.2 ms to scan the output directory, 0.1 ms to remap
and 0.05 ms to write the header. The two file checks are the remaining headroom.

A second attempt skipped the search for open files while the output directory is empty, and encoded
the global generators with msgspec: 1.09 ms (0.97 to 1.63) in one run on an 8-core machine. The first
half was taken back, because a test showed that it misses an open log that a rollback has removed.

Zero-copy allocates nothing more. The higher peak is probably an artefact: PSS is read one process
at a time, and a pin between two readings counts a buffer 1/6 too high.

A wrong guess: three runs showed steps of 60 ms with zero-copy and 47 ms without. With the order
reversed it was 50 against 57 ms, so the machine drifted within a run.

**Integer arrays gave a silently wrong result.** The markers are words, so an omitted 32-bit item that
shared its word with a written one was missed, as was `array += x`. `job.discard` now refuses every dtype
whose NaNs cannot serve as markers.
