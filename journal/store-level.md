# Flushes and restores that outlast reclaims

## Problem

The store needs 4,000 s for the 40 TB of 1,000 nodes, and a node is reclaimed every 154 s. Anything that
starts a flush or a restore over can keep it from ever finishing. A flush must also slow the steps by at
most 1%, and leave appends fast.

## What started over

The simulator got a store whose bandwidth all transfers share. Each row has a test in
`tests/simulation/test_store_level.py` or `tests/node/test_store_transfer.py`.

| Cause | Fix | Alone |
|---|---|---|
| A flush lived in the coordinator's memory. Its successor released the pinned bundles. | The commit that retires a checkpoint names its flush, with the digests. | 200 simulated nodes, the coordinator reclaimed a fifth of the way in: 236 to 242 bundles moved before, 200.3 after. |
| A flush was abandoned in the first round in which a bundle had no connected holder. | It waits two failure timeouts, and lists the store. | A reset of the control connections no longer ends it. |
| A successor cancelled the running uploads of the newest commit, while its own record was pending. | Reports name the running uploads, and a leader record delays no flush. | 131 uploads for 64 bundles before. Only real processes showed this: with 64 uploads at once, none had finished. |
| A relaunch dealt the groups out in the order of the node ids, so one loss shifted them and cancelled the downloads. | A group stays on its node, which keeps downloading while the job waits for capacity. | 6 simulated nodes: 7.3 to 7.5 bundles moved before, under 6.6 after. |
| A store error discarded the whole download. All nodes download for the whole restore, so one outage restarted it. | A download that has made progress resumes at its offset. | Each byte is read once. |

Reclaims of other nodes never restarted either. The garbage collection keeps whatever a record names, so a
successor cannot finish a flush whose pieces its predecessor is still deleting.

Not built:

- A record of its own for each flush. It costs an append, and the next commit's record is early enough.
- Staggered downloads. A reclaim wastes half a bundle either way, 1% in all, and a limit would slow a store
  whose bandwidth grows with its clients.
- Uploading bootstrap logs during a restore. They can be as large as the state, and after the fix above
  their loss costs only a relaunch.
- Resuming another holder's upload at its last piece. At 1,000 simulated nodes, 22 reclaims wasted 0.7 bundles.

## A restore of 1,000 real nodes

The first such job, through the file server, did not end within 200 s and left no log. Reruns found five causes, of
which the simulator, with its unlimited request rate, models none.

| Cause | How it showed | Fix |
|---|---|---|
| A node without a coordinator wrote a heartbeat and read the log twice a second. | On 8 cores a slow launch made 627 nodes write heartbeats. The file server stayed at 97% of a core, requests timed out after 5 s, and the job had not recovered 80 s later. | All but about 32 nodes read once per 10 ms times the node count: under 200 surveys a second instead of 2,000. They write three heartbeats per failure timeout, and none if they are new and the leader is dead. |
| A round of the throttle took 4 ms per transfer, and a 240 KB record had no priority. | By reading the code. On a simulated clock, 2,000 readers waited 8 to 12 s, against a read timeout of 5 s. | A backlog shrinks the quantum, which keeps the wait below 2.5 s. Records of any size have priority. |
| Each S3 client started one thread per core. | On 32 cores the job failed at about 950 nodes with `can't start new thread`. | The launcher divides 4,096 threads among the agents. |
| The benchmark killed all nodes 27 s after the flush had started. | With 16 uploads at once that flush takes 21 to 22 s on 32 cores, and over 27 s on 8, where nothing was left to restore. | It kills when a later flush starts. |
| The limit was too short. | The working job needs about 230 s. | |

The fixes were not timed separately. After them the restore took 27.4 s on 32 cores, where the store needs 13.3 s
and is down for 3 s. 925 of the downloads ended in its last 5 s, since they share the bandwidth equally.

Still open: nodes that have had a coordinator write 600 heartbeats a second in all at the default failure timeout,
and those that have no group yet count as spares, so they all read twice a second.

The 64 x 48 job of `benchmarks.scaling` seemed to hang after its last fault. It does not: the command prints nothing for the
last 76 s of its 187 s, which are the remaining steps, the uninterrupted run and the analysis. On a contended host it
exceeded a limit of 200 s once more.

## Memory

Both copies of every bundle stayed pinned until the whole flush had ended, and the start-up check did not count
them. With a cache for four copies, the next captures would have gone to disk. A bundle is now released
after its own upload, and moves to disk when it is retired if the budget is below six copies.

## The cost to the steps

All ranks wait for the slowest, so what counts is the load on the busiest node, and staggering raises it.
With 16 uploads at once a lab node writes 560 MB/s; with 64 it writes 140 MB/s.

`python -m benchmarks.storm --cases steps --no-file-server`: 64 nodes of one rank on 32 busy cores, 36 ms steps,
7 flushes in one run each. Measured.

| Version | Steps during a flush | Standard error | Median append during a flush |
|---|---|---|---|
| 16 uploads at once | +1.25% | 0.78 | 17 ms |
| 64 | +0.72% | 0.54 | 23 ms |
| 64, threads at `SCHED_IDLE` | +1.12% | 1.04 | 28 ms |

The differences are within the noise. Paced flushes were widened to 64 on the strength of the argument, which was
wrong for a capped store: every node sends its 8 MiB part at the same moment. Alternating runs with the file
server on four cores of its own, 3 or 4 flushes each:

| Uploads at once | Steps during a flush | Median append during a flush | Flush |
|---|---|---|---|
| 16 | +9.4%, +1.5% | 71, 49 ms | 6.1, 5.3 s |
| 64 | +4.7%, +3.5% | 532, 458 ms | 7.2, 5.8 s |

An earlier run with 64, on a disturbed host and with two threads per S3 client, gave +72% and appends of up to 4.3 s.
So the limit is 16 again. Commit `cb05f3c` has the variant with a selectable limit. Not tried: 64 with the nodes' parts out of phase, and a separate upload process
at idle priority.

`SCHED_IDLE` gained nothing on two cores with 8.6 times the lab's rate per rank either: +5.4% against +5.8%, with
standard errors of 1.7 and 1.9. It would also let a starved thread hold the interpreter's lock.

Those three runs flushed in 3.1 to 3.3 s, although their pace allowed 4.7 s. An upload waited before each part
but not after the last, so bundles below 8 MiB were not paced at all. It now waits.
