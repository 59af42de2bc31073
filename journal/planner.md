# The planner

## Problem

No test machine holds the lab's 2.5 TB, so a five-day figure has to be projected. The first-order formulas in
[main-job.md](main-job.md) know nothing of boot delays, bursts or the runtime's actual decisions.

## Options

| Option | Verdict |
|---|---|
| Closed formulas | Rejected. The wait for capacity is a queue, and a takeover's cut resets the checkpoint timer. A test compares the simulation with the formula where it applies. |
| The protocol's simulator, `tests/simulation` | Rejected. It simulates every heartbeat and step, so five days are out of reach, and it has no model of slower steps. |
| An event simulation of groups that calls the runtime's rules | Chosen. The rules moved to `protocol/takeover_policy.py`. Five days of 1,000 nodes take under a second. |
| Scale measured costs in proportion to the state | Rejected. A hold's 50 ms at 16 MB would become 125 s at 40 GB. The added bytes get the default cost instead. |
| Recommend the best interval on a trace | Built, then dropped. It chose 8.46 s because a cut then happened to precede the trace's one kill. |

Slower steps are measured from the moving average of the step time in the event log, against the samples outside all
activity. A test with known slowdowns recovers them within 20%.

## Validation

The present model's runs are [below](#the-present-model). The first model, on seed 1:

| Case | Predicted | Measured | Error |
|---|---|---|---|
| `live` | 4.3% | 7.7%, 10.7% | -45%, -60% |
| `copy` | 15.4% | 15.9%, 13.0% | -3%, +19% |
| `sudden` | 22.6% | 22.9% | -1% |
| `long-interval` | 17.5% | 15.7% | +12% |
| `bursts` | 10.7% | 11.6% | -9% |
| `no-spare` | 19.5% | 19.4% | 0% |
| `scaled-lab` | 15.3% | 14.7% | +4% |
| `computing` | 10.6% | 21.9% | -52%. Its step time was measured beside other load, and was twice too long. |

The logs of the calibration and of `live` then changed the model, so seed 1 no longer counts:

- The median restore cost was 1.9 s, nearly all from links that a flush or a repair shared. The model now uses the lower
  quartile and adds the flush itself.
- A lost coordinator is detected after 7.4 to 8.1 s, and another node after 4.6 s.
- Waves share links, and a live takeover and a rollback cause further copies.

## What the validation found in the runtime

**Waves beside copies.** In `live`, holds of 3.5 to 5 s followed a transfer of 3 s, where 0.35 s is normal. A wave of one rank has one
stream and a copy four, so its shadow started with five times the lag. Waves now wait for a checkpoint's copies while the notice
allows it, and an automatic checkpoint waits for a live takeover's hold. The two were measured only together:

| Trace | Before | After |
|---|---|---|
| Three notices, each at the start of a checkpoint: the holds, two runs | 0.36, 1.15, 0.34 s; 0.37, 3.15, 3.63 s | 0.39, 0.33, 0.34 s; 0.37, 0.33, 0.35 s |
| `live`, seed 1: all takeovers | 11.9 s, 21.8 s | 19.5 s, 17.9 s |

The dense trace gains nothing, for three reasons that are not fixed:

- The copies that protect a newly warned node's bundles share links too.
- A delegation of the coordinator's role restarts the running waves.
- The coordinator uses the highest transfer time of any member. A new node whose only samples come from a shared source reports two
  or three times too much, until the next undisturbed checkpoint. The last safe moment then comes early, and `auto` chooses stop-and-copy.
  With the lab's timing, twice the true value is enough for that. The estimate also sets the safety margin, so it should not
  be lowered without the fault tests.

## Why the projections miss the targets

The first-order figures (0.6% and 3.5%) assumed 0.6 s for a checkpoint. The measured 2.1 copies are 2.5 s. The sensitivities are in
[a table below](#sensitivity). No default is the cause:

| Default | Projected effect on the fleet | Verdict |
|---|---|---|
| Interval priors | 170 s instead of 116 s changes 0.03 points. The lab's interval is at the bound of `--max-loss`, and lifting that gains nothing. | Kept |
| Wave size | Five ranks already copy at the node's memory bandwidth, so fewer waves save nothing. Waves without a copy would save 0.9 points. | Kept |
| Failure timeout | 1 s saves 0.1 points. | Kept |
| Final flush | 1.0 points, but `export` and `--restart-from` need it. | Kept |

A run with the lab's proportions (2 x 16 ranks of 64 MiB on 32 cores, a transfer of 10.7 copies) gave 1.05 to 1.92 copies
for a zero-copy checkpoint (4 samples) and 1.85 to 3.75 with a copy (6). Its flushes covered nearly all steps, which left too few
undisturbed ones, so the defaults stay at the better-sampled 2.1 and 2.5.

## The present model

Measured, with the command and the method of [the manual](../docs/planning.md#the-model). The steps sleep, except in `computing`,
which ran once.

| Case: nodes x ranks, state per node, faults | Seed | Predicted | Measured | Error | Wall time (s): predicted, measured | Capacity wait (s): predicted, measured |
|---|---|---|---|---|---|---|
| `live`: 4 x 4, 24 MB, 8 notices | 2 | 4.2% | 8.2% | **-48%** | 251, 262 | 0, 0 |
| | 3 | 6.9% | 8.1% | -15% | 258, 266 | 0, 0 |
| `copy`: 2 x 4, 47 MB, 6 notices, `--takeover copy` | 2 | 10.2% | 13.7% | **-25.5%** | 267, 290 | 0, 0 |
| | 3 | 13.3% | 13.5% | -1% | 277, 286 | 0, 0 |
| `sudden`: 6 x 2, 4 MB, 5 kills, interval 8 s | 2 | 20.7% | 17.9% | +16% | 303, 303 | 0, 5 |
| | 3 | 21.8% | 21.3% | +3% | 307, 294 | 0, 0 |
| `long-interval`: 2 x 2, 32 MB, 2 notices, 3 kills, interval 60 s | 2 | 27.2% | 26.6% | +2% | 330, 343 | 0, 0 |
| | 3 | 19.9% | 19.5% | +2% | 300, 317 | 0, 3 |
| `bursts`: 8 x 1, 8 MB, 2 notices, 2 bursts of 3, slow boots | 2 | 7.8% | 6.7% | +16% | 275, 303 | 14, 31 |
| | 3 | 6.9% | 8.4% | -17% | 280, 293 | 22, 28 |
| `no-spare`: 4 x 2, 8 MB, 4 notices, 1 kill, no spare, 3 replicas | 2 | 10.7% | 37.7% | **-72%** | 296, 417 | 27, 38 |
| | 3 | 13.8% | 12.6% | +9% | 298, 307 | 20, 31 |
| `scaled-lab`: 4 x 3, 9 MB, 9 notices of 6 s, 1 kill | 2 | 14.0% | 12.3% | +14% | 281, 293 | 1, 6 |
| | 3 | 17.0% | 15.9% | +6% | 294, 302 | 5, 6 |
| `computing`: 2 x 2, 128 MB, 4 notices, 2 kills, computing steps | 2 | 14.8% | 18.4% | -20% | 282, 251 | 0, 0 |

In `no-spare` with seed 2, all four nodes were hit within 9 s and the job started over.

## Sensitivity

Projected, with the commands of [the manual](performance-of-the-releases.md#five-day-projections).

| One input changed, without communication overhead | Lab | Fleet |
|---|---|---|
| None | 1.8% | 11.4% |
| Capture by copy (no `--zero-copy`) | 1.8% | 10.9% |
| `--takeover copy` | 2.2% | 16.0% |
| `--replication-cost 1.26s`, the lowest measured | 1.4% | 9.4% |
| `--replication-cost 0` | 1.0% | 7.5% |
| `--wave-cost 0` | 1.7% | 10.5% |
| `--setup-time 5s` | 1.7% | 10.6% |
| `--failure-timeout 1s` | 1.8% | 11.3% |
| `--store-bandwidth 100GB/s` | 1.6% | 10.4% |
| `--flush-slowdown 3.6%`, as with 16 ranks on 8 cores | 2.3% | 12.6% |
| `--burst-interval 1d`: the wait for capacity becomes 17 and 18 min | 1.8% | 11.5% |

Background replication costs the most. At 2.5 s a checkpoint, checkpoints and recomputation alone take 1.0% of the lab's
time and 4.0% of the fleet's at the best interval, and a live takeover pays it twice. No other interval gains 0.1 points.
Zero-copy capture gains little, since it was measured to move most of the pause into the background.

The flush slowdown of 1% was measured as 0.7% to 1.3% on 64 nodes, with standard errors of 0.5 to 0.8 points.

## Changed pages, shadows and switches

The model now has the changed share d and the waiting share w. A reclaim with enough slack costs a capture, a load, the lag that the shadow has not made up, and two background copies of one node.
The defaults are the costs measured with 32 ranks. All figures are projected, in percent, and have not been compared with a run.

| | Checkpoints | Flushes | Takeovers | Recovery | Recomputation | All | Before |
|---|---|---|---|---|---|---|---|
| The lab, w = 5% | 0.5 | 0.2 | 0.6 | 0.05 | 0.5 | 1.8 | 2.9 to 4.2 |
| 1,000 nodes, w = 5% | 1.4 | 0.5 | 8.6 | 0.8 | 1.8 | 12.9 | 18 to 27 |
| The same, w = 15% | 1.4 | 0.5 | 6.1 | 0.8 | 1.8 | 10.5 | |
| 4,000 nodes | 1.5 | 0.4 | 35 | 3.1 | 2.7 | 43 | |

So even a shadow that has caught up leaves 6 points at 1,000 nodes: the load in place (2.2 copies), the capture, the shadow's checkpoint and the two copies. The model does not merge switches that are ready together, as the protocol does.
