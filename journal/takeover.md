# Takeover with pre-copy, shadow and switch

## Problem

A warned reclaim held the whole job for a checkpoint of all nodes, the transfer of a whole bundle and the start of new processes: 1.66 T, where T is
one node's state over its link. The target is 0.1 T. [shadow-replay.md](shadow-replay.md) has the log and the replay. This entry has the protocol.

## Roofline

Let d be the share of the pages that each step changes, c one capture, and w the share of the departing node's time that its slowest rank waits for other nodes.

| Method | Stall |
|---|---|
| Stop-and-copy | T |
| Static pages first | d T + 2 c. Pre-copy cannot converge, since a step rewrites d T in less time than the link needs. |
| A shadow from one cut, for a time S | max(0, d T + c - w S) + 2 c |
| Shadows of k waves of ranks | About d T / k + k c |

S is the notice, less the safety margin (2 T and 10%), the preload (T) and the shadow's own load (d T). With the lab's notice of 9.4 T that leaves about 4 T.
So at d = 0.5 a shadow reaches the floor only if w is at least 13%.

## Design

| Decision | Instead of | Reason |
|---|---|---|
| The shadow only predicts pages. The replacement loads the source's image. | The shadow becomes the group, after a comparison of digests | No result depends on the replay, and a bad shadow needs no path of its own: the load just lacks more pages. |
| The standby loads the newest commit before the shadow's cut | One cut at the notice | The first lag is d T and not T, and the processes exist already. |
| A *switch* is a cut with a list of moving groups, which the coordinator orders | Peers that close their sockets among themselves | An abandoned switch keeps its sockets, so no link has an epoch. The phases and the sum of bytes in flight are those of every cut. |
| Every other group pauses its links | Only those that the source names | A connecting rank writes before the source has accepted it, and any file server may call the source's. |
| One switch at a time, for all ready groups | One each | A burst stops the job once. All earlier phases overlap freely. |
| A switch becomes a hold at the last safe moment, after an obstacle or a failed pull, and at a timeout | Remedies of its own | Hedges, uploads and evictions stay in one place, and the safety margin is unchanged. |
| A takeover waits one commit latency for further notices | Moving when ready | Three notices 1.5 s apart stopped the job twice, and now once (simulated). |

The group stays longer on its warned node than before. If that node dies before its deadline, the job rolls back where it used to have moved.

## What each change gained

Measured with `python -m benchmarks.takeover`, T = 2.5 s, d = 0.5, on one machine. Each result equalled `mpiexec`'s.

| Change | Nodes x ranks | Stall in T | All costs in T |
|---|---|---|---|
| Before (an earlier measurement) | | | 1.66 |
| Preload and switch, with the page store, but new processes at each load | 2 x 1, busy machine | 0.65 | 0.70 |
| Also the load in place | 4 x 2, uneven | 0.55, 0.55, 0.55 | 0.42, 0.58, 1.16 |
| Also a shadow. The departing node waits for a rank with twice the work. | 4 x 2, uneven | 0.03, 0.04, 0.04 | 0.06, 0.13, 0.92 |
| A shadow of equal ranks, with w about 7% | 2 x 1, busy machine | 0.39, 0.40 | 0.70, 0.84 |
| No shadow; equal ranks, steps of 1.3 ms | 2 x 8 | 0.58, 0.58, 0.65 | 0.28, 0.72, 0.89 |
| A shadow there | 2 x 8 | 0.59, 0.60, 0.61 | 0.80, 1.01, 1.06 |

Each figure is one reclaim. The rows with three ran alternately with and without shadows, on a machine that ran nothing else. The uneven rows have
`--nodes 4 --ranks-per-node 2 --piece-size 56MB --large-factor 2`.

"All costs" runs from the notice until the source has gone, about 8 s. The rate of undisturbed steps varied by 20 to 30% within a run, which is 0.6 T over that
time. So this column can neither show nor refute 0.1 T. In the run with 0.92 the steps were a quarter slower from the notice on, for an unknown reason; runs without a shadow had such periods too.

In the last row 24 processes shared the machine's caches. The shadow slowed the job by a third, never gained, and was dropped after 2.6 s.
Separate machines share no cache. `--takeover copy` switches shadows off.

## Coordinator rounds while ranks wait

| | Before | Now |
|---|---|---|
| Checkpoint: arrived, frozen, saved | 3 | 3 |
| Takeover: arrived, frozen, saved, loaded | 4 | |
| Switch: frozen, saved, loaded | | 3 |
| Switch after a shadow: frozen, loaded | | 2 |

A switch needs no boundary, and the load from the source is ordered with the capture. With few nodes a round takes 1 to 3 ms, so the three of a checkpoint
stay. Each has a reason: a group that froze on arrival would stop the sends that others need to arrive, and one that thawed after its own capture could write
to a file server that has not saved. From 32 members on, a round waits for a gap of 2 us per member. No other timer is on these paths, since one was removed:
a standby asked for the shadow's bundle before its capture had ended, and retried after 0.5 s.

## First copies

A round scanned all requests for each holder, and all safe nodes for each request. Seconds for one round of `FirstCopies`, with a hold's and a commit's bundles (one run each):

| Nodes, warned | Before | With indexes |
|---|---|---|
| 1,000, 125 | 0.19 | 0.01 |
| 1,000, 750 | Not done after 190 | 0.06 |
| 4,000, 500 | | 0.04 |
| 4,000, 3,000 | | 0.33 |

## Not built

**An idle spare that holds some group's bundle.** Two groups of two ranks had 12% of their distinct pages in common in MITgcm, and 29 to 39% in ROMS's
upwelling case (measured, one checkpoint each). That shortens the preload, which the job does not wait for, and one loss in twenty. It is worth 0.02 to
0.05 T for each reclaim, and costs a running node one more whole transfer for each, about 0.05 to 0.1 T (both projected). A fetch of only the common pages would change that.

**A preload of only the static pages** would lengthen S by d T, and gain w d T: 0.04 T at w = 7%.

## What failed

- A switch ended when the first source of a burst had exited, because its bundle was then on no node: a standby that pulls pages holds none.
- The shadow's checkpoint was still being copied when the shadow had caught up. It counted as overdue, and a hold replaced it and dropped the shadow.
  A switch now runs beside it. The replacement must then know that checkpoint's time at risk, or it would pause the job long after the commit.
- A standby with a slow link kept the hold's only first copy until the source died. One whose load has outlasted a switch now counts as slow.
- Seed 30000298: another group's first copy took the standby's link 6 ms before the standby's own source was free. A load that cannot wait now goes to any idle node.
- On 64 machines no shadow ran, although the notice was 15 T. The standby had loaded after 8 s, but the slack that a shadow needs, and the wait for further notices,
  followed the slowest links, which took about 24 s (inferred from the event log). They now follow the standby's own preload and the median. Only the simulator has
  shown that fix. The other takeover there had a commit from before the model had allocated its state, so its transfer seemed too short for a shadow. That remains,
  and so does a notice during a slow checkpoint, whose copies can use up the slack.
- The first design stopped the source at a step boundary, with a limit for the shadow. The end of the log is simpler, saves two rounds, and needs no steps.

## What stands in the way

A node that hardly waits. Its shadow cannot gain, and the stall stays at d T. Only waves can change that, and they need a capture, a log and a sandbox
for each subset of a group's ranks, with the messages inside the node in the log.
