# A shadow that only predicts pages

## Problem

A simulation rewrites about half of its memory in each step, so a takeover stopped the job for half a transfer time T or more, whatever was sent ahead.
[The first live takeover](live-takeover.md) needed declared state, and its shadow *became* the rank, so every input had to be logged exactly.
With process images the inputs include clocks, threads and races. [takeover.md](takeover.md) has the protocol. This entry has the ranks' side.

## Roofline

A shadow starts d T behind, where d is the changed share. It gains the time that its original waits for other nodes, and that of its sends and
remote file calls. Once it has caught up, the stall is one hash of the memory on both nodes at once, about 0.06 T in the lab, and three round trips.
The log costs the original one copy and one send of what it receives from other nodes: 18 MB/s for a rank of ROMS.

## Design

The replacement always loads the original's image. The shadow only fills the address spaces that the load [keeps](restore-in-place.md), so a wrong
replay costs pages and never a result.

| Question | Chosen | Not built, and why |
|---|---|---|
| What is logged | The bytes of each `recv`, and a *mark* at each return of an MPI call | Messages: a cut splits them at any byte. Clocks and the order within a node: they change a few pages. |
| Where the shadow stops | At the end of the log. A call returns only by consuming a mark, and the original stops in its next call. | A step boundary needs steps, and two more rounds of the coordinator. |
| Calls without a mark | Tests, `Iprobe`, `Waitsome` and the wait at a limit, whose number depends on timing | |
| Who sends the log | Each rank, on its own connection, to its shadow's engine | A pump in the supervisor would take 20% of one core in the lab (projected), and make that core's rank a straggler. |
| The records before a long computation | A shadow that has none asks, and the original's supervisor sends them under a spin lock | A send at each call would about double the cost of a small message (projected). A timer wakes a rank's core during the whole catch-up. |
| Where the log waits | On the original, in a bounded cycle of blocks | On the replacement it would share the link with the image, and so raise the first lag by a quarter (projected). |
| Files | The shadow's server stands in for all groups. It gets the original's results of lookups and reads, by path. | A log of the calls between servers has inode numbers, which differ when ranks create files at the same time. |
| Side effects | No connection to a rank or a server exists. The agent drops events and writes to the store. A network socket ends the shadow. | A network namespace would have to change again for the load. |

## Fidelity

Pages of one rank that differ from the original's at the switch, among all private writable mappings. Measured in one run each, after a few seconds of replay.

| Program | Not zero | Changed since the shadow's image | Differing |
|---|---|---|---|
| C stencil | 8,389 | 8,361 | 12 |
| numpy with temporaries, timers, and files from other nodes | 7,991 | 3,662 | 16 |
| MITgcm, rank 0, with its log | 28,705 | 13,539 | 16 |
| ROMS, two ranks in the group | 16,641 and 15,708 | 6,485 and 5,883 | 15 and 14 |
| MOM6 | 2,979 | 739 | 20 |

They are in the stack, the client, the heap and other anonymous memory. Later, with address randomization off, a load pulled 3 to 4 pages for the stencil,
6 to 9 for ROMS and 19 to 22 for FESOM2. ROMS's four output files equalled those under `mpiexec`, apart from the time of day in their header.

## The stall

From the order to pause until the replacement resumes. Measured with 2 nodes of one rank on 4 cores, `--link-bandwidth`, and a machine with a load of
about 30 on 32 cores. That option caps neither the log nor the ranks' messages.

| Program | T | Lag at the start, and time to catch up | Stall in three runs |
|---|---|---|---|
| Stencil, whose peer sleeps 6 ms in each step | 2.25 s | 1.3 s; 6 to 8 s | 0.06, 0.08, 0.09 T |
| ROMS | 1.8 s | 1.3 s; 2 to 3 s | 0.11, 0.12, 0.16 T |
| FESOM2, with 58 files mapped through the file server | 1.7 s | 1.6 s; 10 to 11 s | 0.14, 0.16, 0.22 T |

Most of it is fixed: 20 to 40 ms to freeze, 30 to 50 to capture, and 90 to 250 for the load. The table omits the shadow's checkpoint and the cost of the log.

## What each change gained

| Change | Before | After |
|---|---|---|
| The load keeps the shadow's pages. Stall of the stencil in one run each, on a loaded machine | 1.95 s | 0.19 s |
| The replacement opens its connections during the load. From the resume until both ranks have theirs | 10 to 25 ms | 1 to 3 ms |
| The ranks create their own ring links, which was quadratic. Restore of the engines of 16 ranks | 30, 32, 54 ms | 15, 20, 49 ms |
| The arenas are created while the sandbox waits for its bundle. The same for one rank, together with the last change and with warm caches | 7.8 ms | 1.4 ms |
| The file server answers for the mount points before its load | 29 ms of mounts after the load's start | Beside the capture |
| A replaced file server runs until its sandbox has ended. End of FESOM2's shadow | 105 ms | 24 ms |
| Names of unchanged host files are cached during a restore. Load of FESOM2 | 282 ms | 202, 270 ms: within the noise |

The log's cost, as the slowdown of a stencil that receives 55 MB/s, in three runs of 120 alternating turns:

| Log | Slowdown |
|---|---|
| One ring, sent every 2 ms | 8.4, 8.7, 8.8% |
| Sent every 50 ms or 512 KiB | 6.9, 8.1, 9.7% |
| Also `MADV_POPULATE_WRITE` | 5.2, 6.6, 7.1% |
| Blocks that are reused once sent | 1.3, 3.1, 6.2% |

## Paused links

The other groups are parked, not frozen: they compute until their next MPI call. Letting their engines run without the moving group's links would need a
second park, for the hand-over of the backlog, and in a coupled job the stall reaches every rank anyway.

A file server holds back whole requests, not calls. A rename locks entries on other groups, and no snapshot has those locks. The supervisor makes file
calls for its tracer, so it parks the ranks first, and the tracer waits until the pause ends.

## Wrong guesses

- The sends were taken for the log's main cost. It was the first touch of the ring's pages.
- The first plan reloaded the shadow's file server in place. A new sandbox for each load needs no code that undoes a shadow.
- A shadow counted as ended before its last events were read, so a line or a failure of it could have become the job's. It is now one until the next load.
- A stress test found lines that `mpiexec` had not printed. Its program ended on a file from the inbox, and after a rollback saw that file earlier.

## What stands in the way

- A node that never waits: its shadow keeps its lag. Each rank would need its own capture and its own load into a running sandbox, with the rings in the log.
- Each load has a new mount with a cold page cache. FESOM2's makes 700 requests, and reads 7.6 MB of libraries that the shadow had just used.
- After a load the supervisor refills the engines' caches, in 1.7 ms for each rank of MITgcm.
- Directory listings and the removal of a name by another group are not logged. A program that depends on them diverges, and its takeover becomes a copy.
