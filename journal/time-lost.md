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

## The rerun after the file monitor

| Figure | Before | After | Commit |
|---|---|---|---|
| Scaled lab | 2.5%, 3.2%, 2.8% | 2.5%, 4.1%, 3.2% | `cbc1268` |
| Step time over MPICH's: stencil; solver | 0.95 to 1.08; 1.09 to 1.15 | 1.07 to 1.09; 1.18 to 1.19 | `e65f9bd` |
| `--exec`, copies added per checkpoint | 4.0 to 4.8 idle, 6.6 to 6.8 busy, 5.0 to 7.0 in `/dev/shm` | 5.1, 5.8, 8.0 | `572e9d3` |
| `--exec`, copies from a kill to the next step | 10 to 19, once 29 | 13 to 18 | `572e9d3` |

The two columns were not alternated, so they do not establish a regression. One further run on `5c29663` lost 3.4%, with only 1 of 15
takeovers live. Three alternating short runs beside `d2f80cb` then had 10 and 8 live takeovers of 18, so that choice is marginal at a 2 s
notice in both versions. In the comparison with `baseline`, the 4.1% contains -1.6 points of noise in the flushes.

One regression was real. A zero-copy capture blocked 1.0 to 1.4 ms before the monitor, 3.6 ms with its one call per capture, and 10.9 ms once the
filter also reported the capture's own directory listings. With all cores busy, each wait for the monitor is a scheduling delay.
A capture now reuses the monitor's last record if no file was used since, and lists directories with an exempt call.
