# Live takeover

## Problem

Stop-and-copy stalls the job for a whole node's transfer: 12.8 s for the lab, 0.5% of its time, and 8% at
1,000 nodes (projected). A simulation rewrites all of its state in each step, so pre-copying dirty pages
never converges.

## Roofline

With c the pause of one wave's capture, T the node's transfer, s a step and k waves, the job loses k x c,
plus the last wave's lag T / k unless its shadows catch up, plus s, plus one capture and digest at the cut.
The best k is the root of T / c. For the lab that is about 1.3 + 0.8 + 1 + 1.7 = 5 s, and 4 s if shadows
catch up (projected). The floor is the cut's checkpoint, which the job would take soon anyway.

## Options

| Option | Verdict |
|---|---|
| One capture of all ranks, then replay until caught up | Not built. A shadow gains only its primary's waiting time, about 10% of a step, so 12.8 s of lag would take 2 minutes to vanish. |
| Waves, sized from the first one's measured capture and transfer | Chosen. |
| Compare digests after the switch, before the commit | Not built. An attempt that is replaced during a store outage would skip the comparison. Comparing before the switch costs one hash of the state. |
| Per-key digests, to name the differing key | Not needed. After a mismatch the standby fetches the primary's piece like any stop-and-copy, and compares then. |
| Stream messages as they arrive | Rejected. Whether a step wrote a file is known only at its end, so the shadow lags one step. |
| A separate path for ranks that write files | Not needed. Such a rank gets its wave during the hold. |

## What each change gained

Measured. "Machines" are three 8-core virtual machines, with 7 ranks and 462 MB a node, 27 ms steps and a link
of about 200 to 400 MB/s.

| Change | Before | After |
|---|---|---|
| Shadows instead of stop-and-copy, machines: lost until the switch | 3.1, 3.1, 3.5 s | 1.0, 1.4 s |
| The same: the hold alone | 2.2 to 3.1 s | 0.03 to 0.43 s |
| Survivors reopen a moved group's connections at once, instead of one communication round after the other: extra time of the first step, medians on three machines | 8, 9, 20 ms | 3, 4, 9 ms |
| A warned node makes one copy at a time | Both copies after 0.59 s, and one missed the 2 s notice | The first after one transfer (by construction; not timed alone) |

## What failed

- **The first measurement said that live takeover was no better than the copy** (0.57 s lost for a 1 s transfer).
  The stencil is bound by memory bandwidth, and on one machine 8 shadows take a third of it from 16 ranks. The
  hold was only 0.06 s. A cluster does not have that effect, and the scaled lab on one machine does.
- **The receive log can exceed the link.** It holds the messages from the rank's own node too: 13 MB in each
  27 ms step on the machines, more than their link. The rehearsal then slowed steps 6 times for half a minute,
  because nothing bounded it. Now the coordinator integrates the slowdown and holds once it has cost half a
  stop-and-copy. The lab's log would be 0.5 GB/s of 3.1 (projected). Letting shadows exchange messages among
  themselves would remove most of it, and is the largest gain left.
- **That bound made the same case worse.** With it, the first takeover on the machines lost 5.4 s, because the job
  then held while the unread log and the remaining waves crossed the link, and `auto` used stop-and-copy for the
  next two (2.6 s each). Without it they had lost 1.0 and 1.4 s. These are single runs. The method is now chosen
  from the log's size [beforehand](#on-a-real-link).
- **With 48 ranks the target of 1/8 of the transfer is missed:** 0.28 on 8 cores and 0.19 on 28, of which the hold is
  0.02. The rest is lost before the hold. Pieces of 1 MB instead of 14 did not help (0.24, 0.07 to 0.30, on a busy
  machine), which points to 48 more processes on the job's own cores and not to the bytes. For separate machines, see below.
- **`--link-bandwidth` flatters live takeover.** It caps pieces, not rank traffic, and the log counts as rank traffic.
- **The last safe moment came before the shadows were ready.** Three commit latencies and 15% of the notice left
  1.0 s of the scaled lab's 2 s, and set-up alone takes 0.8. The margin is now two latencies and 10%, which still
  covers the two copies that a warned node must make.
- **A rehearsal that killed its spare was repeated on every new one.** It now runs once.
- **A shadow's report of a matching digest can be stale,** since it goes on when the hold is released. The report
  therefore names the hold, and counts only while that hold lasts and only in its own generation.

## On a real link

`benchmarks.host_takeover` in three network namespaces whose links `tbf` limits to 50 MB/s, so that halos and logs
count too. Four ranks and 96 MB a node, sleeping steps, two reclaims each. Seconds lost, including the copies that follow:

| Share of the link that the logs take | Live | Stop-and-copy |
|---|---|---|
| 0.24 | 1.49, 1.85 | 2.48, 2.49 |
| 0.49 | 2.60, 2.35 | 2.52, 2.67 |
| 0.8 | 3.82, 3.38 | 2.82, 3.01 |

So `auto` copies above one half. Ranks record one step after each checkpoint to learn the size. The first version
had no figure on a fresh replacement, which then chose wrongly; the first live step is now measured too. On the three
machines with 27 ms steps, where the share is 4 to 6, it chose the copy twice (9.0 and 5.7 s on a slower link than
before). The rehearsal still runs there, and cost 10 s once.

Most of a live takeover's loss on such a link is the hold's checkpoint: halos queue behind its copies.

| Copies, at a share of 0.24 | First checkpoint | Second | Kept |
|---|---|---|---|
| Unchanged | 1.01 s | 0.35 s | |
| With `SO_PRIORITY` bulk, under `pfifo_fast` | 0.64 s | 0.06 s | Yes. Logs get it too, or they could starve the waves. |
| With a 64 KiB send buffer | 0.82 s | 0.13 s | No: four streams would carry 150 MB/s at a round trip of 1.7 ms. |

### With the lab's timing

48 ranks, steps of 1 s and a transfer of 12.8 s had never been run together.

| Change | Before | After |
|---|---|---|
| Waves fill 80% of a step. They were sized from the last wait for a boundary, and stayed at one rank a step. Duration of the waves, one machine, one run each: | 48.0 s | 17.8 s |
| The wait for shadows to catch up is at most ten times their lag, not 1.5 times the waves. A whole rehearsal on the machines, one run each: | 95 s | 78 s |
| A new coordinator takes no early checkpoint before the spares have found it | Waves of 17 s beside that checkpoint | Not timed alone |

The job then held for 0.9 s on one machine, 0.07 of the transfer. Between three 8-core machines, with 1.3 GB a node and
steps of 1.6 s, a live takeover lost 3.4 s and a stop-and-copy 18.6 s (one run each). That is 0.18, against the
target of 0.125. The hold is one step and one digest, about 2.2 s; only a shadow that starts a step before its primary has
ended it could shorten that.

A wrong guess: takeovers of 78 s on the machines were first blamed on the wave size alone. Those had run until the last
safe moment, and the wait to catch up was more than half of them.

## A state that rank 0 scatters

Measured on an AMD EPYC virtual machine.

```sh
uv run python -m benchmarks.scatter_takeover 1MB 128MB
```

A rank records what it receives in set-up. A state that rank 0 scatters therefore
takes more memory and is transferred twice in a takeover, and rank 0's replacement builds the whole array again. The benchmark
reclaims rank 0's node and then the last node of 4 nodes x 2 ranks. The ranges cover three runs on 3 cores, none of which
relaunched a rank.

| State per rank | Notice to takeover: rank 0's node | The last node | Hold | Memory of the job | Its peak |
|---|---|---|---|---|---|
| 1 MB, created locally | 0.17-0.24 s | 0.18-0.19 s | 0.03-0.05 s | 253 MB | 275-291 MB |
| 1 MB, scattered | 0.17-0.23 s | 0.16-0.23 s | 0.02-0.04 s | 267 MB | 284-304 MB |
| 128 MB, created locally | 4.2-5.8 s | 0.8-2.4 s | 0.3-1.2 s | 5.5-5.9 GB | 7.6-8.5 GB |
| 128 MB, scattered | 7.9-9.4 s | 1.6-3.0 s | 0.2-0.9 s | 7.0-7.3 GB | 9.3-10.0 GB |
