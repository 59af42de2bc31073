# The tail of replication

**Problem.** On 64 uneven machines (links of 81 to 265 MB/s, median 170; T = 21.5 s) the last copy of a checkpoint took 4 to 7 times its limit, which is the changed
bytes over the median link. No step ended during the first whole replication, and a silent loss took 55 s: 38 to fetch, and then 8 to load.

**The limit.** Every node must send its own bundle through its own link. So the slowest link bounds the last copy at 170 / 81 = 2.1 times the limit, wherever the copies go.
All above that is further load on a slow link, and only fewer bytes get below it.

## Where the time went

`python -m benchmarks.replication_simulation` runs the protocol on those links, with two reclaims, a silent loss and a flush that is always under way. Its traces showed:

| Cause | Last copy / limit, simulated | Change |
|---|---|---|
| The slowest link alone | 1.7 to 2.0 | Compression |
| A hedge starts at 1.25 times the median, so for a quarter of the copies. It moves a whole bundle over the same source's link, and all of them lost. | Up to 1.35 times the first row, with 64 nodes | Hedges that can win |
| The copies of a flush's retired checkpoint share the links of the commit's repair, or of the next checkpoint | Part of the highest, 14.6 | They go last |
| A new holder needs a whole bundle. A standby receives its preload, its group's checkpoint and its partner's, one after the other. | 3 to 7 | Only compression |

## Designs that were not built

| Design | Why not (projected) |
|---|---|
| Spread each bundle over k receivers | It relieves a slow receiver, but that node's own bundle leaves through an equally slow link, so the last copy gains nothing. Of the pairs of 64 nodes, 1.6% destroy a commit now; 6.3% or more would with k = 4, and all with k = 63. |
| Fetch from all holders | After a sudden loss a bundle has one holder. A preload has two, but is bound by the standby's link, and the source's link is needed for the switch. |
| Pair slow nodes with each other | It lowers the 90% mark, and not the last copy. Each new pair costs two whole bundles. |
| Bound the socket's buffer instead of pacing | That also bounds the unsent bytes, so the sender would have to wake every few milliseconds on a rank's core. |
| Always compress | 20 GB cost about 50 CPU s, or a second of every rank in each checkpoint, to gain a few seconds of commit latency. |

## Changes

**Hedges that can win.** A receiver reports the remaining time of each fetch at its recent rate. A hedge starts only if that exceeds two whole copies or is unknown, and is withdrawn when
it projects more than the late copy. While the job waits for a commit, hedges run as before. The same report moves a repair from a slow warned source to a safe holder.
A test of a squeeze found that: once hedges no longer inflated the measured replication time, the hold came later, and the slow node had spent its link on a repair. A delegation also lost that time, and now carries it.

**A flush's copies go last.** A further copy of a retired checkpoint starts only on idle links. It then goes on, so that frequent checkpoints cannot starve it.

Simulated with 32 nodes, seeds 0 to 5, by turning each change on alone:

| | Before | Hedges | Flush | All, with early loads |
|---|---|---|---|---|
| The first whole replication's last copy, over the slowest link's time | 1.0 to 1.23 | 1.00 | As before | 1.00 |
| The last copy of all 85 to 88 commits, over the limit: median; 90%; highest | 2.16; 4.2; 7.3 | 2.11; 4.2; 16.2 | As before | 2.13; 4.2; 16.1 |
| A silent loss, with a load of 8 s | 31 to 51 s | 29 to 41 | As before | 22 to 28 |

**The 90% mark did not move.** It consists of the checkpoints around a takeover, and the highest value depends on when the notice meets a checkpoint (with 64 nodes: 14.6 before, 12.4 after).
In that case of 16, a slow node sent the commit's repair and the hold to the standby, and two uploads to the store. The simulator has no compression, and counts shared pages twice.
The flush's rule shows only in the time with one copy: in `test_replication_tail.py` the commit has its second one 20 s after a loss instead of 37.

**Pacing** (`agent/cache/pacing.py`). Four streams with 4 MB each are 100 ms of queue on a median link, and 360 ms on one of 44 MB/s, in each direction. A socket's priority acts only in the sender's own queue.
The first step of the 64 machines creates 48 files in one directory on each node, and the kernel serializes those, so it is about 100 round trips in a row. That is the likely cause of its 110 s; it was not measured there.
The sender now samples its streams' round trips, and sets `SO_MAX_PACING_RATE` for a queue of 3 ms plus 768 KiB. It takes the lowest sample of 0.1 s, so that a descheduled machine does not count as a queue. It does not pace
if its ranks are stopped or it has a notice, and keeps about 70% of its share against a queue that is not its own.

The first controller had a fixed target, and **failed**: partners send to each other, and each one's round trip has both queues. One held the delay at the target, and the other starved (19.4 s instead of 9).
A target that rises as the rate falls, and half a second without a limit at the start, made both fill their links. Dividing the rate only every 0.1 s also left the last stream at a quarter of the link.

**Compression** (`paging/kernel/page_streams.py`). ROMS's pages shrink 2.9 times and its changed ones 1.8 times; MOM6's 5.6 and 4.6 times ([page store](page-store.md#compression)). A stream compresses a frame of 64 pages only while
its socket has unsent bytes, so the link never waits for it. It also needs 15% of idle time on the cores that it uses, unless the ranks are stopped or the node has a notice. A frame that shrinks by less than a fifth
suspends it for 4 MB. The measured transfer time uses the bytes on the link, so no notice's margin counts on compression. Connections within one machine are neither paced nor compressed.

**Loading while fetching.** A replacement, or the standby of a switch without a shadow, starts to restore as soon as the pieces are there. Its ranks write the pages that have arrived, in rounds of a third of the rest.
The protocol's states are unchanged: the early load reports nothing, the ordinary `Load` takes it over only for the same copy, and any failure is repeated by an ordinary load.
A process that would load with more than two threads waits for the whole fetch, since only one thread writes the later rounds.

## Measured

`unshare --net python -m benchmarks.capped_links --ranks-per-node 1 --mebibytes 500 --interval 12s --rates 50 100 100`: two nodes and a spare on two cores, at a machine load of 55 to 110.
A step has 20 sums and sleeps for 0.1 s. Three runs each, in turns, and every digest equals `mpiexec`'s. The slow link needs 11.0 s for a whole bundle. Times are in seconds.

| | `bba3f8ca` | New, random pages | New, pages that shrink 2.8 times |
|---|---|---|---|
| Whole replication | 11.9, 11.4, 12.5 | 11.3, 11.4, 11.4 | 7.8, 9.1, 6.2 |
| A step meanwhile (0.10 undisturbed) | 1.08, 1.14, 1.24 | 0.30, 0.26, 0.26 | 0.29, 0.30, 0.29 |
| A later replication | 6.1, 6.1, 4.1 | 6.6, 6.5, 6.7 | 4.2, 4.2, 2.8 |
| A step meanwhile | 0.66, 0.45, 0.63 | 0.42, 0.40, 0.39 | 0.25, 0.28, 0.27 |
| A silent loss | 13.0, 12.8, 12.9 | 12.3, 12.3, 12.1 | 7.4, 6.8, 7.1 |
| Of that, after the fetch | 0.45, 0.43, 0.41 | 0.04, 0.05, 0.04 | 0.09, 0.08, 0.07 |

The second and fourth rows are the gain of pacing, the last that of early loads, and the third column that of compression. Pacing costs a later replication about 8%.
In the run with 4.1 s the steps were so slow that fewer pages had changed, presumably. Compression stays below its ratio in periodic copies, probably since the polling ranks leave these two cores little idle time.

## What stands in the way

- Pages that do not compress, or cores that are never idle, leave the slowest link's 2.1 times the limit.
- The checkpoints during and after a takeover: the standby receives two or three bundles through one link. A partner's bundle could go to a third node meanwhile, at the price of one more whole copy.
- A flush's upload shares its node's link with copies.
- A silent loss takes T over the slower of two links, since only one holder is left.
- Pacing is measured only against `tc-tbf` on one machine, without stolen time.
