# OPS-43: the reported costs were wrong

- **Found by:** An independent tester (a language model): checkpoints that added 8 s were reported as 0.00, and MITgcm's start-up of 9 s as 0.2.
- **Causes:**
  1. With checkpoints back to back no step is undisturbed. The meter dropped those windows, and the summary counted only the captures.
  2. Checkpoints with no undisturbed step between them shared a window, which counted as one checkpoint in `status` and in the interval.
  3. Under process images the model starts after the resumption that ends `startup_seconds`.
- **Fix:** Each window has a standard error, from the spread of the undisturbed steps and their drift. One without a baseline is reported with its
  whole duration as the error. A cost is known if two errors are within 30% of it. Otherwise `status` says unknown, the interval uses its
  prior, and the summary lists the cause in `unknown_costs`. A window is divided by its captures. Ranks that read no clock get marks from sampled steps.
- **Rejected:** `null` in `lost_seconds`, which users sum. The time to the first boundary as a model's start-up: that boundary is at
  its first quiet collective, which can be anywhere in its initialisation. So that start-up is unknown.

## Reported against measured

The stencil on 2 nodes of 2 ranks, 128 MiB each, on 4 cores of a shared machine with a load of 20 to 50. *Measured* is the time of steps 200 to 580
less that of a run without checkpoints. Each figure is one measured run, in seconds.

| Capture | Interval | Measured | Reported |
|---|---|---|---|
| Copy | 0.1 s | 19.3 | unknown (was 0) |
| Copy | 0.7 s | 7.58 | 6.42 |
| Copy | 2 s | 2.28 | 1.98 |
| Zero-copy | 0.1 s | 13.3 | unknown |
| Zero-copy | 0.7 s | 4.45 | 4.09 |
| Zero-copy | 2 s | 1.34, 2.26 | 1.30, 1.37 |
| Client | 0.1 s | 21.9 | unknown |
| Client | 0.7 s | 13.4 | 10.6 |
| Client | 2 s | 2.93, 2.67 | 1.85, 2.10 |

Seven of the nine known figures are within 30%, and two are 37% and 39% low. The reference is the weaker side there: a drift of 7% between two runs
is 0.9 s. One more pair was void, since its reference ran at half speed.

The benchmark's own "added" is no reference at short intervals. It compares with neighbouring steps, which are then disturbed too: at 256 MiB and
1.2 s it gave 10.7 s with single checkpoints down to -0.35 s, against 21.4 s reported. At 3 s it gave 2.90 s against 2.86 s.

## Limits

- A rehearsal that overlaps a checkpoint counts as part of it. Over a whole run of 30 s that gave 7.6 s for 4.7 s measured. The median in `status` ignores it.
- Work that follows a commit, such as the digests of the next steps, is in the baseline. That probably explains why all reported figures are low.
