# Recovery time

## Problem

The target is at most 15 copies of the state from a kill to the next finished step, with a spare
ready. The first measurement was 1.2 to 1.7 s, or 18 to 42 copies.

`python -m benchmarks.recovery` measures it on 4 nodes x 2 ranks, 128 MiB a rank, 8 cores of a
32-core AMD EPYC VM, with SIGKILL to a node's process group. All figures are measured. Those marked
"busy" come from a machine with a load average of 15 to 50, and from few kills.

The floor is the replacement's own work, which is serial: the program's set-up and step 0, the load
and one step. That is 5 to 6 copies for the stencil. The transfer overlaps the set-up.

## Result

On an otherwise idle VM, the ranges of the medians of 3 runs with 4 or 5 kills each. Rows 1 and 2
alternated, as did rows 3 and 4. One copy took 40 to 67 ms, which accounts for much of the ratios'
spread.

| Version | Plain node, ms | Copies | Coordinator's node, ms | Copies |
|---|---|---|---|---|
| Before | 1,197 to 1,411 | 18 to 34 | 1,578 to 1,737 | 26 to 42 |
| With numba initialised, the buffer changes and the reconnect | 634 to 755 | 10 to 19 | 882 to 1,274 | 19 to 22 |
| Also huge pages, zero-copy capture and the descriptor table | 391 to 494 | 7.4 to 10.7 | 741 to 951 | 11 to 21 |
| Also the swap check and the new coordinator's two changes | 369 to 417 | 7.3 to 8.9 | 412 to 424 | 7.7 to 9.1 |

The worst of the last row's 15 kills took 9.5 copies. In a typical recovery the loss is detected at
25 ms, the ranks are forked at 98 ms, their pieces have arrived at 160 ms, set-up ends at 260 ms, all
have loaded at 290 ms, and the step ends at 400 ms.

A silent loss takes the failure timeout as well. With the default of 5 s, the next step ended after
5.4 s for a plain node and 8.2 s for the coordinator's (busy, 3 kills). Agents watch the store for a
whole timeout after half a timeout of silence, so the coordinator's loss takes 1.5 timeouts.

## Changes

| Change | Cause | Its own gain |
|---|---|---|
| Compile one trivial function in the fork server | numba loads its registries and runtime at a process's first call, even from the cache. | First call 590 ms to 12 ms of CPU. `refresh()` on the contexts alone left 55 to 84 ms. |
| A routed replacement reports its set-up without allocating capture buffers, and a spare pre-faults two bundles | Allocation lay before `SetupDone`, and before the transfer. | Together: set-up 565 ms to 200 to 350 ms (busy). |
| Huge pages for the buffers | The kernel unmaps and frees a killed agent's memory before it closes its sockets. | Detection 180 to 340 ms to 30 to 40 ms. |
| Reconnect at once after a reset in the handshake | The killed coordinator's listener outlived its connections. It reset the new one, and only a refusal starts an election. | Detection of the coordinator's loss 597 ms to 34 ms (busy). |
| Grow the agent's descriptor table at its start | In a process with threads, each doubling waits for an RCU grace period. A replacement attached 23 ms after the survivors. | Resume to next step with 16 ranks of 1 MB: 44 to 66 ms to 22 to 35 ms (busy). |
| Keep the swap check out of the runtime's modules | It searched 19,000 variables twice, through the name `tideover`. | Set-up with 1 MB a rank: 190 to 240 ms to 125 to 145 ms (busy). |
| A new coordinator's first full survey is not rate-limited | A bootstrap log that only the store held was unknown for one heartbeat period. | 0.5 s in the recoveries that it affected. |
| A new coordinator starts no flush in its first heartbeat period | The spare joined 7 to 14 ms after the rank owners, so the job counted as paused, and the flush competed with the transfer. | Pieces fetched 155 to 310 ms after the order with a flush, and 90 ms without (busy). |

## What did not help

| Attempt | Finding |
|---|---|
| Reopen all earlier rank links together after a rollback or a takeover | Resume to next step was 25 to 39 ms with it and 24 to 54 ms without (16 ranks, busy). The links are open within 11 ms on loopback, and the replacement's own requests duplicated the survivors'. Not kept. It may pay on a link with a long round trip. |
| Duplicate the control socket to a high descriptor, so that the kernel closes it before it frees the buffers | In a probe with 1 GiB, the reset came after 153 ms instead of 343 ms. Huge pages remove both parts, so it was not built. |
| Take the program's identity check off the critical path | It takes 8 ms, and already runs during set-up. Large `--input` files are the exception: they are hashed again. |
| Resolve the `-m` module in the fork server | Importing the program's own modules takes 16 to 25 ms, nearly all of it in executing them, which only a rank may do. |

## Heartbeats under load

The gaps between a member's reports at the coordinator, with a heartbeat period of 100 ms
(`--failure-timeout 0.6s`), 4 nodes on 8 cores of the busy machine, a checkpoint every 2 s and a
flush every 5 s:

| Ranks | Reports | Median | 99.9% | Maximum | Evictions |
|---|---|---|---|---|---|
| 8 of 128 MiB | 3,077 | 103 ms | 246 ms | 262 ms | 0 |
| 48 of 14 MB | 2,393 | 105 ms | 211 ms | 222 ms | 0 |

A heartbeat was at most 162 ms late, so CPU load alone supports a timeout of 1 s with a factor of 5 to
spare. The default stays at 5 s: these runs had no packet loss, swapping or pause of a virtual
machine, and at one silent loss in 13 hours, 4 s less would gain 0.01%.

## Remaining headroom

- A spare could replay set-up ahead of time, but only for one group, since each needs its memory.
- The ranks are forked only after the bootstrap log has arrived, 10 to 80 ms after the order.
- A spare's buffers have the mean size of the largest group's pieces, so uneven pieces may not fit.

## 8 GB on a node

One attempt between two 8-core machines, with 4 ranks of 2 GB: a capture blocked the ranks for 0.15 s, but first
touching the memory ran at about 0.3 GB/s and the link at 0.1 to 0.15 GB/s. A stop-and-copy held the job for about
90 s, and no checkpoint was committed before the notice, so no recovery was timed there.

One run on one 32-core machine had the same ranks, sleeping steps of 0.25 s and a link capped at
25 Gbit/s. By the job's summary, a live takeover cost 1.4 s, and the recovery from a SIGKILL 1.6 s
plus 8.1 s of recomputation. Start-up took 35 s. All 4 ranks ended with the expected state.

In that run the checkpoint of step 60 was restarted with "passed that step without a capture". The
coordinator took any blocked rank at that step for one without a capture, so a rank that had captured and
a peer that still waited for its buffer looked the same. The agent now reports a missed cut per rank.
