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

## Runs of 64 and 1,000 nodes

Measured on an AMD EPYC virtual machine.

```sh
uv run python -m benchmarks.storm --cases steps --steps 2200 --no-file-server
uv run python -m benchmarks.storm --cases steps --steps 1000
uv run python -m benchmarks.storm --cases reclaims restore --steps 800
uv run python -m benchmarks.storm --cases steps reclaims --nodes 1000 --time-scale 300 --piece-bytes 500000 \
    --step-seconds 1 --steps 70 --reclaims 5 --notice-seconds 5 --no-file-server -- --failure-timeout 10s
uv run python -m benchmarks.storm --cases restore --nodes 1000 --time-scale 300 --piece-bytes 500000 \
    --step-seconds 1 --steps 80 --reclaims 5 --notice-seconds 5 -- --failure-timeout 10s
uv run python -m benchmarks.storm_simulation
```

Each row is one run on 32 cores, with one rank per node. The 64 nodes have 14 MB each and the bandwidth limits of the
[scaled lab](performance-of-the-releases.md#time-lost), and keep every core busy. The 1,000 nodes have 0.5 MB each and sleep for most of a step, so they
show the cost of the protocol but not that of the data. The slowdown compares the steps during each flush
with those around it. Rows marked † ran with 64 concurrent uploads instead of today's 16.

| Nodes, store | Slowdown during a flush | Appends during it: median, maximum | Other appends |
|---|---|---|---|
| 64, directory, paced | +1.25%, standard error 0.8; 7 flushes, -1.5% to +4.6% | 17 ms, 78 ms | 4.4 ms, 13 ms |
| 64, capped file server on 4 of the cores; two runs | +9.4% and +1.5%, standard errors 2.5 and 3.6; 4 and 3 flushes | 71 and 49 ms, 0.33 s | 13 and 21 ms, 0.16 s |
| 1,000, directory, paced † | -0.15%, standard error 0.2; 2 flushes | 5.3 ms, 74 ms | 4.5 ms, 49 ms |

| Nodes, store | Phase | Faults during it, the coordinator's reclaim included | Time | At the store's limit | Nodes' states transferred |
|---|---|---|---|---|---|
| 64, file server † | Flush | 4 reclaims | 7.8 s | 4.3 s | 67 uploads started |
| 64, file server † | Restore | 4 reclaims, a silent loss and a 3 s store outage | 7.9 s | 4.3 s | 64 downloads finished |
| 1,000, directory † | Flush | 5 reclaims | 17.7 s | 13.3 s | 1,000 uploads started |
| 1,000, directory | Restore | None: it ended before the first fault | 1.2 s | No limit | 1,000 downloads finished |
| 1,000, file server | Restore | 5 reclaims, a silent loss and a 3 s store outage | 27.4 s | 13.3 s | Not counted |
| 1,000, file server, 8 cores | Restore | The same | 50.3 s | 13.3 s | 1,002 downloads finished |
| 1,000, simulated | Flush | 22 reclaims, 1 without notice | 4,020 s | 4,000 s | 1,000.7 |
| 1,000, simulated | Restore | 23 reclaims | 4,117 s | 4,000 s | 1,009.6 |

- A restore counts from the revocation of the lost commit until the job resumes. On 32 cores it began 45 s after the kill of
  all 1,000 nodes, which restart, elect a coordinator and wait two failure timeouts for a node that holds the commit.
- The two restores of 1,000 nodes on 32 cores resumed, but were stopped before the job's end, so their results were not checked.
- The job on 8 shared cores ran a NumPy model instead of the stencil, with notices of 15 s and a failure timeout of 40 s.
  Its result matched a serial computation.
- The simulator runs the production state machines with the fleet's times, steps of 10 s and unpaced uploads.
