# Time lost on the scaled lab

The figures are in `docs/performance.md`. The targets are missed.

## What was tried

| Change | Effect |
|---|---|
| First copies are scheduled by deadline and inbound load, and transfers are estimated at the whole link rate | Each full trace had one rollback from two overlapping 2 s notices. Three traces now have none. |
| Uploads are paced by parts | The finish fell from 6.1-7.4 s to 5.0-5.5 s. |
| One upload stream per node | Worse, 7.0 s. Dropped. |
| A failure timeout of 1 s in the benchmark | A silent loss is detected 1 s sooner. The default is unchanged. |
| A spare reserves memory for four bundles | A replacement's set-up fell from 1.05 s to 0.8 s. Of 46 takeovers, 32 were live, 13 stop-and-copy and 1 paused the job. |

The earlier figure on 32 cores was also 2.8%, from one run of 108,000 steps. The present one is the mean of three
runs of 80,000 steps, in which the fixed costs weigh a third more. The two do not establish a gain in the total.

## Why the targets are missed

- The finish, the unwarned loss, checkpoints, flushes and start-up cost about 2.2 points, and design C pays them
  too. That alone exceeds 2% and a third of C's loss, although a warned reclaim costs about a quarter of C's.
- The final flush cannot take less than 4.3 s at the scaled store's bandwidth.
- On one machine, shadow ranks take memory bandwidth from the running ranks, which separate nodes would not.
- With 16 ranks on 8 cores, a replacement's set-up is too slow for a 2 s notice, so most takeovers were
  stop-and-copy, and flushes cost 1.5% by competing for the cores.

Design C's 8-core figure includes an accounting artefact of -0.4 points at start-up, in its favour. Designs A and B
have run on 8 cores only.

The 8-core runs precede the scheduling of first copies and the pacing of uploads.
