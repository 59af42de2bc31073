# Takeovers in bursts, storms and large fleets

## Problem

Short notices had not been simulated at a large model's real times, one stall in a storm at 256 nodes had taken 116 s for an unknown reason, and the planner
gave takeovers 8.9 of the 13 points that 1,000 nodes lose, and 35 of the 43 at 4,000.

All figures here are from the simulator, which runs the production coordinator with shared links: `python -m tests.simulation.fleets`. They are projections. The costs are the
planner's defaults: T = 13.1 s, half of the pages changed, a capture of 1.07 s, a load of 3.25 s and nodes that wait for 5% of a step. Slower steps beside transfers are not
simulated. The simulator is deterministic, so each figure is one run. "Before" is the parent of `35fc7ba1`.

## Roofline

A stall takes a capture, the changed pages and a load: 10.8 s. A shadow replaces the first two by its lag, which starts at the changed pages *plus a load*, 9.8 s.
So it must gain 2.2 s to break even, and it gains 2.2 s in the 45 s that a notice leaves. **At a wait share of 5% a shadow is useless.** The planner and the former rule
(keep it below 90% of its first lag) both omitted that load. What is left without waves is to share stalls: a takeover can wait 60 s after its preload, which takes
1 + 60 s / (the time between notices) reclaims into one stall.

## Sharing stalls

| Seconds lost to stalls and captures (stalls) | 16 reclaims, one per 154 s | 40 reclaims, one per 38 s |
|---|---|---|
| Before | 215 (16) | 416 (22) |
| Pre-copies join a due switch; useless shadows end early and become rare; a ready takeover waits for frequent notices while a switch fits | 218 (16) | 321 (24) |
| Also: without a shadow it waits until the last safe moment, and the job holds | 189 (12) | 255 (15) |
| Also the changes below | 194 (12) | 243 (15) |

The three changes of the second row were not measured apart. One rule decides whether a group stays on its warned node, for a shadow or for further notices: the expected stall must
fall by 2% of the time. The former rule allowed one step of error, so a shadow of 1 s steps that gained nothing ran until the slack ended. A node that goes early in that time is still a rollback.

Rejected: a cut of only the moving group for the shadow's base. The job waits for its slowest node, so that costs as much as a checkpoint of all, and commits nothing.

## The storm

`--case storm`: a notice of 120 s every 6 s, 24 in all, each with a spare, and one sudden loss during a checkpoint. The log of the run with 116 s is gone, so this shows causes, not that run.

| Cause | Change | Longest interruption at 40 nodes |
|---|---|---|
| Before | | 80 s, of 203 s lost |
| A recovery waits for the running checkpoint, which needed all its copies on safe nodes at one instant. Each notice undid that. | After two commit latencies, departing holders count: all that have the time to pass a copy on, and one other | 75 s; the recovery takes 29 s |
| Every takeover joined a running hold, and the next notice came before its transfer had ended | One that starts a commit latency after the hold preloads, and waits for its end | 41 s, of 87 s lost |

At 256 nodes the longest interruption was 207 s before, with 11 steps repeated: the recovery waited for the whole storm. It is now 104 s, of which 62 are repeated steps, since that
loss took the checkpoint. The time lost falls from 210 to 148 s.

## The coupled lab

`--case coupled-lab`: 13 notices of 30 s in 3 minutes, T = 10.9 s, 2 spares. With 26 nodes the same burst takes half of the job, which shows the failures sooner.
A hold is *unsaved* if it has no record 45 s after the burst.

| | 26 nodes: commit lost | Hold unsaved | 53 nodes: commit lost | Hold unsaved |
|---|---|---|---|---|
| Before | 1 of 20 | 11 of 20 | 0 of 8 | 3 of 8 |
| An overdue checkpoint counts one departing holder; a burst's hold is copied during the loads | 2 of 20 | 5 of 20 | | |
| Repairs of the commit run one per link, from the departing holder if it has the time | 1 of 24 | 5 of 24 | | |
| The hold's copies are scheduled with them | 1 of 36 | 1 of 36 | 0 of 30 | 0 of 30 |
| Only in a burst, as landed | 0 of 18 | 0 of 18 | 0 of 8 | 0 of 8 |

Three repairs from one node had shared its link, and were all cancelled at 97% by that node's own notice. The remaining loss had four bundles on the same two nodes, warned 12 s apart:
repairs go to the holder's partner, so the bundles of groups without a node collect in pairs. Choosing the least loaded node was not built.
Outside a burst, lost copies are still replaced all at once.

## The coordinator's cost

With a takeover always in progress, on one core of a loaded machine (measured CPU time of the rounds, without the sockets):

| Nodes | Job | Rounds | Mean; longest | Share of a core | Directives, plan updates and reports per node |
|---|---|---|---|---|---|
| 1,000 | `--nodes 1000 --reclaims 3 --reclaim-interval 30 --regular`: 224 s, 3 takeovers, 7 commits | 436 | 33 ms; 0.28 s | 6% | 61, 4, 320 |
| 1,000 | `create_large_scenario` with T = 2 s and a notice every 4 s: 58 s, 6 takeovers, 7 commits | 590 | 38 ms; 0.29 s | 39% | 63, 7, 131 |
| 4,000 | The same: 63 s | 183 | 219 ms; 1.08 s | 64% | 65, 7, 133 |

The messages per node do not grow: about 9 directives for each commit, with the takeovers' included, and one plan update for each takeover. The simulator does not delay the
coordinator by its CPU time, so rounds of 0.2 s are missing from the stalls at 4,000 nodes. The first job had not ended at 4,000 nodes after 40 minutes, and was stopped.

A profile at 400 nodes with 3 and with 50 takeovers showed only linear terms. By reading, the choice of a hedge's target was quadratic: with a third of the links slow,
the longest round took 0.04 s at 250 nodes and 1.18 s at 1,000. With indexes it took 0.19 s.

On 255 machines one timeout of the coordinator's made all nodes poll the store, which then never recovered. At most 24 members now do, and one that finds a successor tells the coordinator.

## Other defects

| Symptom | Cause | Change |
|---|---|---|
| No shadow, and a late last safe moment, after an allocation | The transfer time was the shortest of three, so it outlasted two whole commits, and nothing measured the ranks | A departing node extrapolates its rate to its ranks' growth. If the slack allows, a checkpoint precedes the preload. |
| All shadows of one program were cancelled | A shadow granted a window's lock in another order, and waited for an unlock behind the next mark. With that fixed, a grant arrived before its request. | It grants every lock, and keeps an early grant. It also reads past a mark for the rest of a message that a wildcard has matched. |
| A takeover on one machine failed at an abstract socket | The frozen source holds the name | The standby refuses. The job holds and commits, the source ends, and the standby loads. |
| A deadlock beside a shadow | Not reproduced in five variants, which were diagnosed late: a shadow without a lag was awaited until the load's timeout | It ends after four steps and heartbeats |

## Wrong guesses

- A rate was taken from any fetch. That of the first, empty bundle is all latency, and made the next commit seem to take minutes.
- The storm's stall was first taken for the recovery alone. Its test still failed after that fix, and showed the endless hold.
- Scheduling every repair delayed the second lost copy after a sudden loss, which two protocol tests caught.

## What stands in the way

A load of 3.25 s and the changed pages in every stall. Only waves of ranks remove the pages, and they need a capture, a log and a load for each subset of a sandbox.

## Four seeds of the long run

About 55,000 seeds found three more defects. None gave a wrong result, and all four seeds are saved.

- **The last safe moment passed between two rounds** (2010129). With rounds 0.45 s apart and a margin of 0.53 s, the hold began too late, and a warned reclaim rolled back.
  A node is now urgent once its slack is below the longest gap between rounds during the present notices, at most one heartbeat. Adding a whole heartbeat to every margin would have cost short notices their switch.
- **The margin ignored the control messages** (2025951). I first took this seed for the same defect. With delays of 0.3 s a cut took 1.7 s against a margin of 0.5, so a hold was released that could not be repeated.
  The margin now has four of the round trips that the last cut's first phase measured.
- **Two obstacles added up across a rollback** (2011647, 2011675), in which no cut is tried, and the job stopped too early. Each generation now counts anew.
