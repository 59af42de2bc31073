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

[docs/planning.md](../docs/planning.md#accuracy) has the present model's runs. The first model, on seed 1:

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
[docs/scaling.md](../docs/scaling.md#five-day-projections). No default is the cause:

| Default | Projected effect on the fleet | Verdict |
|---|---|---|
| Interval priors | 170 s instead of 116 s changes 0.03 points. The lab's interval is at the bound of `--max-loss`, and lifting that gains nothing. | Kept |
| Wave size | Five ranks already copy at the node's memory bandwidth, so fewer waves save nothing. Waves without a copy would save 0.9 points. | Kept |
| Failure timeout | 1 s saves 0.1 points. | Kept |
| Final flush | 1.0 points, but `export` and `--restart-from` need it. | Kept |

A run with the lab's proportions (2 x 16 ranks of 64 MiB on 32 cores, a transfer of 10.7 copies) gave 1.05 to 1.92 copies
for a zero-copy checkpoint (4 samples) and 1.85 to 3.75 with a copy (6). Its flushes covered nearly all steps, which left too few
undisturbed ones, so the defaults stay at the better-sampled 2.1 and 2.5.
