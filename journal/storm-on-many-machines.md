# A storm and a power loss on many machines

## Question

Do the coordinator and the run directory hold through a storm of reclaims and a power loss? One machine cannot answer that: its nodes share a page cache,
so no unsynced write is ever lost, and beyond 32 nodes they share cores, so every delay has that cause. The stall of 116 s that 256 nodes once showed on one machine was never explained.
240 nodes, 15 spares and a store are the fewest at which the coordinator's rounds are paced, the store's readers are throttled, and one directory has hundreds of owners.

## Method

Virtual machines of one core, and `tideover store serve` on one of four. The compiled stencil has 2 MB a rank (every eighth 8 MB) and 520 steps that sleep for 0.4 s. In every tenth step each rank
appends to its own file, writes to a shared one, and reads its neighbour's, so the digest covers the run directory. A checkpoint is due every 15 s, and a flush every 30 s.
The storm has 64 reclaims 2 s apart with 30 s of notice, two silent losses, and then 32 reclaims in 3 s. A node returns empty 5 s after its end.
A power loss kills every process, the store's too, and drops all unsynced writes. It is one job: storm, power loss, storm, power loss, finish. All figures are measured, once.

## Result

The digest equals that of a run without faults. After the second power loss the log had every record, and the job resumed from the newest store commit. No node was wrongly taken for lost.
**But the file server, at about 450 small requests a second, was the limit throughout, and the finish had not ended after five minutes.**

| | First storm | Second, with the first change below |
|---|---|---|
| From a notice to the takeover: half; 90%; the last | 21; 60; 61 s | 6.7; 46; 57 s |
| Takeovers before the power loss, of the notices | 55 of 85 | 94 of 94 |
| The append of a record: median; longest | 4.9; 19 s | 1.2; 14 s |
| Rollbacks that a warned node caused | 2 | 0 |
| From the launch to the first step | 39 s | 11 s, with the inputs already recorded |
| Longest time without a step | 37 s | 34 s |

The longest stalls are waits for capacity: 15 spares do not cover the burst, and a replacement's join queues at the store. Nothing like the 116 s occurred.

| Problem | How it showed | Change | Its own gain |
|---|---|---|---|
| Every node wrote its events once a second | The server used a whole core for 47 MB, and `status` timed out | The nodes take turns, 16 a second; the coordinator does not wait | The table above, with the next row |
| A small request took 5 to 8 thread calls | `benchmarks.store_requests` | One call, and a `create` of an existing key writes nothing | CPU ms: that `create` 4.4 to 2.5, a read 0.98 to 0.82, a write 1.97 to 1.95 |
| A joining node searched the log's tail five times | 55 of its 80 requests | A process remembers the index as a hint | 255 nodes join in 27 s instead of 38, with a log twice as long |
| **uvloop accepts one connection in each iteration** | The backlog of 4,096 was full. Every `create` and every retry needs a new connection, so they starved while polls went on. | The server runs on asyncio's loop, and an agent drains its backlog | 200 of 200 connections in ten iterations, instead of 9 |
| Every group listed the whole output twice, and began again after one timeout | 150 to 210 nodes "keep failing" | At most 64 groups publish, and the server runs two listings at a time | The limit on listings alone did not end the finish |
| One slow append made all nodes poll the log and write heartbeats | 65% of the requests | At most 24 nodes watch, and retries back off | See the rerun |

Wrong guesses: that thread calls were the server's cost (it is spread over `pathlib`, the signature and five syncs, with no hot spot), and that listings alone caused the collapse.

## Why a start is slow

A joining node makes about 45 requests, and each group then asks for every input span and directory that it reads, which includes each library outside `/usr`. All groups do that at the same moment, and a
span costs each a read, a `create` and several polls. The file server's one interpreter answers 450 to 900 a second. So the 14 s at 64 nodes, and the 39 s at 240, are that queue.
The first groups could record the executable's libraries in the index, and peers could serve the records; neither is built. A commit also costs the store about eight requests per group that has written a file.

## 1,000 nodes on one machine

`benchmarks.many_nodes --nodes 1000 --steps 70 --reclaims 50 -- --failure-timeout 30s`, once, on 32 shared cores with a directory store: the digest is correct, and `tideover check` passes.
A takeover was in progress for 70 of 70 s. All 50 ended without a rollback, after a median of 23 s, in two shared stalls, but the job did only five steps meanwhile, since checkpoints and restores of 1,000 nodes share the cores. An undisturbed step of 1 s took 1.04 s, and the longest 15 s.
The first step ended after 146 s, and the finish took 28 s. The default failure timeout was not tried.

A node of one rank has 67 MiB in its processes (agent 16, fork server 10, keeper 10, supervisor and file server 14.5 each, rank 1), and 81 MiB with the page store and the kernel's share. The target is 60 + 25.
Those nodes share their libraries' pages; six nodes have 83 MiB each. A node has 20 to 26 threads, so a `pid_max` of 32,768 is the next limit.

## Rerun

Does the finish end now? That needs a store whose clients do not share its cores, at about the size that collapsed.

It does. With all changes above, 224 nodes and 12 spares went through the same storm, with 300 steps and no power loss, in 366 s. The digest and all 225 output files equal the reference's.
An append took 0.5 s and at most 3.3, the longest time without a step was 21.5 s, the first step came after 23 s, and the finish took 67 s.
With fewer spares, a takeover waited for a median of 24 s, and four warned nodes ended before one had come. The changes ran together, so the last three have no gain of their own.

- The limit on listings was a semaphore in front of the shared threads, so listings timed out at the start. They have their own threads now, which has not run on machines.
- **Taking turns has a price:** a lost node takes its last 14 s of events with it, so `tideover check` found no violation but could not verify P1 to P3. A warned node now writes at once. A silent loss still leaves that gap.
