# Checkpoint intervals and levels

## Problem

A checkpoint in the store takes the lab 256 s, and one in a peer's memory about 13 s, of which only the
local copy stops the ranks. Memory alone is not enough: eight sudden losses among 64 nodes destroy some
piece with probability 39% even with mutual pairs.

## Options

All figures here are projected.

| Option | Result for the lab |
|---|---|
| Daly's formula with every reclaim as a failure (2,400 s) | 83 s interval, 1.8% in checkpoints alone |
| Daly's formula with unwarned losses only (48,000 s) | 370 s interval, 0.4% in checkpoints, 0.4% in recomputation |
| A fixed interval just under `--max-loss` | Similar for the lab, wrong for 1,000 nodes (optimum 95 s) |
| Store level by Daly with the flush's duration as its cost | 108 minutes; too long, since a background flush stops nobody |
| Store level with 2% of the duration as its cost, one copy loss a day | 16 minutes |

## Choice

The second and the last. The failure rate starts from a prior that counts as one observation, and the
log carries the observed time and loss count, so a new coordinator continues the estimate. Its timers
come from how many steps the ranks are ahead of each commit: restarting them at each hand-over would
starve the flush on a small cluster, where the coordinator's node is reclaimed often.

The 2% was a guess for both levels, and too low. With zero-copy capture it made a checkpoint look free, and
the scaled lab took one every 3.4 s at a measured 43 ms each, 17% of the commit latency. A flush cost 3.6% of
its duration (16 ranks on 8 cores). The shares are now 15% and 4%, which gives the lab 450 s and 22 minutes.

With a fixed `--checkpoint-interval` the store interval is
capped at ten checkpoints, because a user who asks for frequent checkpoints expects the store to follow.

A checkpoint is taken right after step 0. It makes every later loss a rollback in place, and it measures
the costs before the first interval is chosen. It is not flushed: restoring it saves nothing over a
relaunch.
