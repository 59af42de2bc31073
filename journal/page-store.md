# One page store for each node

**Problem.** A bundle was a set of self-contained buffers. A node kept four to six of them, so it
needed 4.5 to 7.4 times its ranks' memory. Interpreted streams compared parts of 2 MiB, which one
changed or moved page spoils: ROMS sent 90% of its bytes again. A commit took 18 copies.

The unit is one *copy*: all ranks copy their state at once. *d* is the share of pages that change.
The design must hold for 40 GB and 48 ranks on a node, which is 10 million pages.

## Design

- A piece has only tables, with a digest for each page, so its own digest covers the pages.
- The node has each distinct page once, in a 4 KiB slot of one memory file or of one disk file. A
  digest maps to a page id, which is stable, and that to a location, which a spill changes.
- A page without a location is *missing*. That one state serves a running fetch, a partial bundle and
  a damaged page, which the next capture or fetch then heals. No fetch waits for another.
- The receiver looks up all digests and asks for the missing pages, so there is no base to agree on.
- A slot that a page has left is reused only after all readers that began earlier have ended.

| Not chosen | Why |
|---|---|
| Adopting each rank's capture buffer | Its size is unknown before the capture, and a sparse buffer faults on every page. |
| Log-structured segments | Static and changing pages are interleaved, so the first segments stay half dead and need compaction. Slots reuse the holes. |
| Ranks that look up the node's index | A random access for each page while they are blocked. They compare with their previous piece, in order. |

## Roofline

A C program moved 256 MiB for each of 4 cores over loopback, three times, on a loaded machine.
Measured, in ms; the copy took 40 to 47.

| Receiver, with `sendfile` | BBR | Reno |
|---|---|---|
| Discards the bytes (TCP alone) | 88 to 93 | 76 to 87 |
| Reads into a cached buffer | 113 to 128 | 78 to 89 |
| Reads into the store | 138 to 146 | 100 to 113 |
| Reads into a cached buffer, and streams to the store | 128 to 142 | 101 to 110 |

`splice` through a pipe of 1 MiB was no faster. **So with d = 0.5, loopback TCP alone costs each core
1.25 to 1.7 copies,** before any hash. The estimate behind the target of 1.5 for a whole checkpoint
had 0.5 to 0.8 for it. The two ends of the product took 1.8 to 2.0 copies of CPU time without ranks.

## Each change

The compiled stencil, 2 nodes x 2 ranks x 256 MiB on 4 cores of a shared Xeon VM, d = 0.5. A copy took
39 to 55 ms. Each figure is one run's median in ms, measured. The rows were not alternated with each
other, and the capture improved meanwhile.

| Version | Blocked | Added | Capture to commit |
|---|---|---|---|
| Page store and native streams | 73, 84, 79 | 219, 250, 250 | 605, 602, 659 |
| The agent gets its share of the cores (below) | 87 | 221 | 290 |
| Threads that persist, streams that open early, the concurrent index | 49, 50, 50 | 181, 190, 186 | 221, 228, 206 |

The last row is 3.3 to 4.7 copies added and 4.0 to 5.3 until the commit. **Both targets, 1.5 and
2.7, are missed.** About 30 ms of its gain is the capture's, so its three changes gained about 40 ms
of latency together; they were not timed apart.

On a quiet EPYC machine, `python -m benchmarks.checkpoints` ran `5c9a1186` and the release `c9594b4c`
alternately, three times each, with 128 MiB per rank. Measured, in copies:

| Ranks | Added | The release | Capture to commit | The release |
|---|---|---|---|---|
| 4 x 2 | 3.3 to 3.7 | 3.0 to 3.8 | 3.7 to 4.0 | 4.2 to 5.6 |
| 4 x 8 | 2.0 to 2.1 | 2.1 to 3.2 | 4.6 to 5.0 | 7.4 to 8.8 |

| Tried | Result, measured |
|---|---|
| Receiving into a cached buffer, and storing past the caches | No gain beyond the noise. It stays, since scattered slots then need no more system calls. |
| Reads of 128 KiB or 512 KiB, not 256 | The same CPU time |
| A time slice of 0.3 ms for the agent's threads (`sched_setattr`) | 195 to 229 ms until the commit, against 206 to 228 |
| That, with one stream for each core and not two | 204 to 252 |

**In the ranks' waits** (commit `0d9bfc71`, reverted): the streams run at idle priority, and a waiting
rank yields. Batches come from one queue, so the work goes to the cores that wait. 128 MiB per rank, in ms:

| | Even: added | Commit | In waits: added | Commit |
|---|---|---|---|---|
| One rank three times as large, alternated | 172, 176, 181 | 263, 257, 271 | 128, 112, 117 | 815, 1,057, 883 |
| Equal ranks, one run | 127 | 147 | 177 | 814 |

It saves a third where three ranks of four mostly wait, and nothing otherwise. The commit is always
three to five times later, which a notice cannot afford. So the work stays even.

## Autogroups

The first native version committed after 14 to 16 copies, hardly sooner than the old one, although
it took 2 without ranks. The first guess was BBR's pacing; Reno and CUBIC changed nothing there.
The threads' CPU time was a sixth of their wall time. With `sched_autogroup_enabled`, each rank's
session has a whole weight on its core, and the agent's session has one weight for all cores.
Beside 48 ranks it would get 2% of each (projected).

| 2 nodes x 2 ranks x 256 MiB, one run each, measured | Capture to commit, ms |
|---|---|
| Autogroups | 602, 659, 651 |
| In a CPU control group, which disables them | 291 |
| Autogroups, with a higher nice value for the ranks' | 290 |

The first version lowered the ranks for good, and that was wrong: any other process then took their
cores, and MITgcm's steps beside a test suite took 2.8 to 3.6 times MPICH's. They are now lowered only
during a transfer, and only if they are bound and no core is free. Without root the kernel allows ten
changes a second, so 48 ranks take 5 s each way; that case is not measured.

A process in a session of its own for each stream would not, but it would
escape the signals to the node's process group. This probably also explains why no design in
[checkpoint-cost](checkpoint-cost.md) beat four unbound streams.

## The index

Serial work delays a coupled job as much as the same work on every core. The first index was one
table under one lock. For 10 million pages with d = 0.5, measured in ms:

| | Linear probing, 1 thread | Buckets with atomic operations, 1 thread | 4 threads |
|---|---|---|---|
| Add references | 333 to 391 | 610 | 174 |
| Select the missing pages | 71 to 95 | 61 | 27 |
| Count and check the pages | 80 | 73 | 33 |
| Set locations, take and free slots (serial) | 90 | 85 | 100 |
| Release | 359 to 404 | 286 | 135 |

A checkpoint adds and releases twice on each node, so the first index would have cost 1.5 s, which is
more than a copy of 40 GB (projected). Now one thread holds the lock and divides a whole bundle among
the cores. Additions never overlap removals, so two threads with the same digest compete for the
same empty cell, and a counter in each bucket replaces tombstones. The process had 1.4 GB in all.

## Memory

`python -m benchmarks.memory_limit` gives each node a control group with a limit of the factor times
its 512 MiB of state, plus a fixed size for the runtime. The job flushes every 6 s, and has a
reclaim and a kill. d is 0.5. Measured, one run each, all with the right digest:

| Factor | Fixed size | Version | Peak, MiB | Less the fixed size, in states | Killed | Blocked; commit, s |
|---|---|---|---|---|---|---|
| 1.6, disk | 200 MiB | Whole flushes | 989 to 1,006 | 1.54 to 1.57 | 0 | 0.63; 2.8 |
| 1.6, disk | 200 MiB | Flushes in packs | 989 to 1,017 | 1.54 to 1.59 | 2 | 0.26; 1.3 |
| 1.6, disk | 400 MiB | Room for the flush's buffers | 992 to 1,019 | 1.15 to 1.20 | 0 | 0.15; 1.2 |
| 3.8, no disk, static pages that compress | 200 MiB | Whole flushes | 2,032 to 2,077 | 3.56 to 3.65 | 0 | 0.13; 0.65 |
| The same | 400 MiB | Room for the flush's buffers | 2,003 to 2,089 | 3.12 to 3.28 | 0 | 0.10; 0.79 |

The times are medians, and the worst commit took 7 s: all nodes shared one disk of 650 MB/s. At this
size the fixed part is large, and the peaks are 2.0 and 4.1 states in all. It would be 1% of 40 GB.
Without a disk, some copies were refused at first, and the earlier run abandoned flushes. What fits is limited by the cache's budget,
so these rows show that the job works within the limit, and not what it needs at least.

What failed:

- **The replacement was killed during its load,** three times in a row. A spare had filled its memory with
  the bundle, and the budget learned the ranks' size only at its next sample. A fetch now states that
  size, and a load first shrinks the cache.
- It was killed again. The estimate counted the supervisor and the file server as ranks that were
  already restored, and a shrink moved only held bundles while a running fetch refilled the slots.
- Memory that a retainer keeps for the next load was counted as used and as still needed, so a
  rollback emptied the cache.
- The second row: the agent grew from 160 to 250 MB between two samples. The budget now always leaves
  the 192 MiB that a flush can have in flight.
- The first flushes stored a discarded array in full. The old writer had removed its repeated pages.

## Compression

Distinct pages of two checkpoints 2 s apart, and their size with LZ4 for each page, measured:

| Model, 4 ranks | Resident | Distinct, not zero | Static | Compressed | Changed | Compressed |
|---|---|---|---|---|---|---|
| ROMS | 67,836 | 42,089 | 17,275 | 1,062 | 24,814 | 13,694 |
| MOM6 | 11,866 | 8,455 | 5,359 | 845 | 3,096 | 668 |

Both cases are idealised. Static pages shrink 6 to 16 times even after deduplication. But a write to
the disk costs no CPU time, so a node compresses only if memory and disk together are short. The
ranks expand pages themselves and have no C library then, so the codec is native Python. Pages cross
links uncompressed: a static page does so once, mostly while the job runs. Without a disk,
incompressible pages need 3 + 2d, which is 4.0 and more than the target of 3.8.

## Damage

A static page is never copied again, so its damage would stay hidden until a load. At first a node
verified 1/64 of them after each checkpoint, which was [not enough](static-page-damage.md).
A cancelled verification first kept running on a released bundle, where it could have
dropped intact pages whose ids were reused. A review found that, and no test.

## What stands in the way

Of the 185 ms that a checkpoint adds, 50 are blocked time and 55 to 70 are the floor of loopback TCP. The
product's own CPU time is about 15 more. The other 50 are not explained by a measurement. The likely
cause is that cores get unequal shares within one step, while ranks wait for each other. So 1.5 copies
needs a transport without the receiver's copy and the stack's cost per packet, or a network card that
takes those over. On a real link the commit waits for the link: 20 GB at 25 Gbit/s are 5 copies.

The index and 48 streams were not measured on 48 cores. Each step from the capture to the first page
waits up to a scheduler tick for a busy core, about 50 ms in all, which matters only for small states.

## Growth with ample memory

Under ROMS, machines of 32 GB peaked at 23.5 GB ([where the time goes](where-the-time-goes.md)), and
each agent spent 39 s clearing pages. A bundle had 2.8 GB, and the ranks about 3.5 GB with their zero
and repeated pages. The median machine's recording shows three large steps: 6.7 GB when the ranks had
allocated (the intended reserve of twice their size), and 3.8 and 4.0 GB *between a capture and its
commit*, which took 28 s. The memory file keeps its peak, so every excess reservation stayed.

Four causes, each with a test in `tests/agent/test_page_store.py`. The memory file in MiB, measured:

| Cause | Change | Before | After, at most |
|---|---|---|---|
| A node that waited for a commit reserved the next checkpoint's slots beside both generations. | It reserves after the commit has freed one. | Grows past 64 at the second checkpoint | 64 after four |
| The reserve counted repeated pages, which share a slot. | It counts distinct pages. | 36 | 20 |
| Runs of fewer than 16 free slots were reused only at the budget. | They are reused before the file grows. | 22, where the test stops | 16 after ten |
| Concurrent reservations each grew the file by the whole shortfall. | Each stops at its target size. | 368 | 192 |

A reservation also counted released pages as used, and now collects them first.

The compiled stencil with 256 MiB a node and d = 0.9 needs 2 + 2d = 3.8 states in the file. It ran for
12 to 15 commits with a reclaim and a kill, and with one node's fetches delayed by 2.5 s. Old and new
ran at the same time on different cores. The fullest node's file in states, measured:

| Job | Before | After |
|---|---|---|
| 2 nodes, no later flush; without the fourth change | 4.8, 4.8 | 4.0, 4.6 (the trace showed the fourth cause) |
| 2 nodes, a flush every 12 s; with only the first and third change | 5.8 | 5.6, 4.9 |
| 3 nodes, where the delay gives a node a second replica; cut off during the recovery | 6.1 | 6.3 |

So these small jobs gain little: their commits follow the copies at once, and their pages are distinct.
**ROMS on 64 machines was not run again.** Projected for a machine with one replica: 4 bundles of
2.8 GB and 4.7 GB of processes, or 16 GB instead of 21 to 23.5.

What remains is held or expected bundles. A second replica adds 1 + d states, and a flush that outlasts
a commit up to 2d. A capture still
takes a slot for each page of the ranks, so the file has at least 3 states however small d is.

A wrong guess: the sum of the processes' PSS rises by one state after a restore. A retainer shares its
rank's address space, so both report the same pages.

The file now also shrinks. After a commit, if it exceeds by an eighth the most that the last 8 captures
have used or reserved, its pages move down and it is truncated. In the test it goes from 42 to 16 MiB. The price is
that a later peak clears its pages again, at about 0.2 CPU s per GB (estimated).
