# Where the time goes

## Question

On one machine all nodes share one memory bus and no link, and at most 32 ranks have a core. So only separate machines can answer:
with an unmodified ocean model on 64 nodes, which phase is furthest from the hardware's limit, is that the typical machine or the last one,
and what do the machines do meanwhile? And what breaks at 3,072 ranks?

## Method

`benchmarks.phases` records each machine: the counters of `/proc` four times a second, and 49 samples a second of what each core
executes. CPU times alone cannot tell computing from waiting, since ranks poll. The phases come from the event log. All figures are measured, in one run each.

| | The main job | These runs |
|---|---|---|
| Nodes x ranks | 64 x 48 | 64 x 7 on 8 virtual cores, 2 spares and a file server; one more job with 64 x 48 |
| State per node | 40 GB | 2.3 GB, without flushes; 0.27 GB in the job that flushes, since the store holds 24 GB |
| Link; T | 25 Gbit/s; 12.8 s | A tunnel: 187 MB/s (59 to 369), round trips of 2.1 ms (slowest 1%: 7.3); 12.4 s |
| Step | 1 s | 1.0 s of computing, and 5.5 s in all |
| Faults | One per 40 minutes | Two reclaims with 120 s of notice and one silent loss, within 4 minutes |

The model is ROMS, unmodified, in its `benchmark` case: 896 x 26,880 x 30 points in 7 x 64 equal tiles, with `NDTFAST = 2`, 36 steps and 386 MB of output.
A checkpoint is due every 100 s. The load is uneven through the machines: **the hypervisor stole 2% of the median machine's time, and 35 to 60% of the worst ones'.**
That is why a step takes five times its computing under either launcher: each exchange waits for whichever machine is descheduled.

## First run: commit `f1414709`

The limit of a capture is its bytes over the median machine's copy rate (26 GB/s), and that of a transfer its bytes over the median link, both
probed on all machines at once. The limit of the job is 36 x (the slowest machine's computing + its messages over the link) + the output over the link.
Times are in seconds from the phase's start. The shares are of all cores' time up to the 90%. One core in eight has no rank, and a rank that
sleeps in MPI counts as waiting. No disk was busy for more than 3% of any phase.

| Phase | Limit | 50% | 90% | Last | Model | Runtime | Sending | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| **The job** | **60** | 564 | 565 | **565**; `mpiexec`: **240** | | | | | The rows below |
| Start: the agents | 0.3, a program's start | 5.8 | 6.4 | 6.6 | 0% | 4% | 1% | 96%: the store | A machine of 0.6 times the speed |
| Start: the first step | 19.5, `mpiexec`'s | | | 38.6 | 6% | 1% | 2% | 91%: the store for 20 s, then other ranks | All wait. The file server's one interpreter is saturated. |
| A step's computing | | 1.04 | 1.45 | 1.96 | | | | | Slower machines, with 40% stolen |
| A step | 1.6 | | | 5.64; `mpiexec`: 5.55 | 17% | 0% | 3% | 79%: other ranks | The same machines |
| Cut | 0.01 | 2.6 | 2.6 | 2.6 | 11% | 0% | 4% | 84%: a step boundary; the ranks run on | All at once |
| Capture | 0.09 | 5.9 | 8.2 | 11.6 | 0% | 31% | 3% | 65%: frozen for the supervisor | 34% stolen; all ranks wait for that node |
| The same, into used buffers | 0.09 | 3.4 | 4.4 | 5.4 | 0% | 10% | 4% | 86%: the same | 33% stolen |
| Replication | 12.4 | 21 | 53 | 71 | 11% | 3% | 7% | 79%: ranks, and the slow links | 55% stolen at either end (4 of the last 6), or a second bundle (2) |
| The same, after a takeover | 12.4 | 45 | 67 | 85 | 9% | 2% | 5% | 84%: the hold, then the same | 23 to 39% stolen at either end |
| Commit, from the cut | 12.5 | | | 78 (78 to 91) | 12% | 4% | 6% | 78%: the last copy | All at once |
| Flush of 19 GB (from byte counters) | 36, at the store's peak rate | 27 | 45 | 46 | 0% | 0% | 6% | 93%: ranks, and their turn | The last of four waves of 16 nodes |
| Takeover: the hold | 0; 12.4 for a full copy | 29.2 | 29.2 | 29.2; the second: 20.4 | 0% | 6% | 1% | 93%: frozen | The target: capture 5, copy 11, **restore 13 on one core** |
| Recovery: the detection | 5, the timeout | | | 5.1 | 4% | 0% | 2% | 95%: the lost node | All at once |
| Recovery: the load | 0.09; 12.4 for the replacement | 5.5 | 10.0 | 21.5 | 3% | 7% | 1% | 89%: the supervisor, then the replacement | It fetched two bundles. The job then repeated 72 s. |
| Finish | 20.8, `mpiexec`'s | 135 | 135 | 135 | 1% | 0% | 3% | 95%: see below | All at once |
| 64 x 48: capture of 1.7 GB | 0.06 | 6.0 | 8.0 | 9.2 | 0% | 19% | 4% | 77%: frozen | 35% stolen |
| 64 x 48: the first step; the finish | | | | 42; 111 | | | | The same causes | |

| Single requests | Count | Median | Slowest 1% |
|---|---|---|---|
| A round trip between two machines | | 0.0021 | 0.0073 |
| The append of a record | 9 | 0.058 | 1.3 |
| A node's freeze and capture | 256 | 4.7 | 10.0 |
| A bundle's first copy | 256 | 30.5 | 81 |
| A step; under `mpiexec` | 36 | 6.4; 5.1 | 110; 16.6 |

The machines mostly wait, and the tail is long where they do not.

1. **The finish takes 115 s more than `mpiexec`'s.** ROMS's last collectives and output took 57 s, beside a checkpoint's copies. The final cut waited 11 s for that checkpoint,
   which nobody needed. The publication then took 63 s: every node reads every node's manifest and table segments, and requests timed out. It took 37 s for 3 MB of output too.
2. **A commit takes six times its limit, and its tail is the stolen machines'.** A second holder does not help when the source is the slow end. Copies also slow the steps by a quarter.
3. **A capture takes 40 to 130 times its limit,** in one supervisor, and the job waits for the last node. New buffers cost 2.5 s more: the kernel clears their pages.
4. **A restore faults its pages in on one core,** for 13 s of the hold of 29 s.
5. **The start waits for the store:** every node reads the same input records, one at a time. With the model's 56 libraries outside `/usr`, no step had begun after 45 s.
6. A machine's memory peaked at 8.7 times its state.
7. Nothing broke at 3,072 ranks. The runtime's own work at the start took 4 s per node, in a capture.

The values in all three jobs' outputs equal `mpiexec`'s. The large job's reference file was deleted by mistake, so the second run's served. `tideover check` found no violation.

### What failed in the measuring

- With `NDTFAST = 20`, as the case ships, a step took 10.5 s under MPICH for 0.2 s of computing, and 6.6 s under tideover in strips. On three machines it had taken 0.4 s. So the runs use fewer barotropic steps.
- ROMS's last bits depend on the width of a tile, so a reference needs the same `NtileI`.
- MPICH polls, so with 48 ranks on 8 cores it needs 31 s for its first step on three machines. The job of 3,072 ranks has no reference time.
- The software check refused equal machines: a file above 128 MiB is compared by its time. The runs use `--ignore-check software`.
- The flushing job's event log was lost with its machines.

## Changes to the start and the finish

| Problem | Change | Its own gain (measured) |
|---|---|---|
| At the finish, each of N nodes read N manifests and their segments | The first group combines them into one record. Polls slow down with N, and a file's chunks are read four ahead. | 625 to 351 requests at 8 nodes. At 64, 63 s became 4.4 s, and 37 s became 3.2 s, on faster machines. |
| All nodes load a library at the same moment, and each uploaded it | Above four groups, the first to claim a span records it. The others wait for up to 2 s. | 3,675 to 2,422 requests at 8 nodes, with 56 libraries outside `/usr`. Not measured at 64. |
| `tideover run` started its fork server after the checks | It starts first, and gets its settings later. | Start and finish of 8 ranks add 2.72 s (2.54 to 2.94) instead of 3.09 (2.99 to 3.50), in five alternating pairs on a quiet machine. |

## Second run: commit `5c9a1186`

The question: do the page store, the capture and restore in the ranks, shadows, packs and the combined record move the last machines, or only the typical one?

**These machines were faster, so compare each figure with its limit, not with the first run's.** They computed 1.4 times as fast, the link carried 308 MB/s (121 to 462), T was 7.9 s,
and the worst machine lost 27% to the hypervisor. The faults and the checkpoint interval of 60 s were scaled to the shorter job. The lost node happened to be the coordinator.
The last column is the last machine over the limit, in the first run and in this one.

| Phase | Limit | 50% | 90% | Last | Model | Runtime | Sending | Waiting, and for what | Why the last were last | Over the limit |
|---|---|---|---|---|---|---|---|---|---|---|
| **The job** | **52** | 269 | 269 | **269**; `mpiexec`: **146** | | | | | The rows below | 9.4; 5.2 |
| Start: the agents | 0.3 | 4.0 | 4.4 | 4.6 | 0% | 5% | 1% | 94%: the store | A machine of half the speed | 22; 15 |
| Start: the first step | 14.1, `mpiexec`'s | | | 28.0 | 6% | 10% | 2% | 82%: the store for 8 s, then other ranks | All wait | 2.0; 2.0 |
| A step's computing | | 0.74 | 0.83 | 1.44 | | | | | That machine | |
| A step | 1.4 | | | 2.85; `mpiexec`: 3.34, or 3.15 without its first | 24% | 0% | 3% | 73%: other ranks | That machine | 3.5; 2.0 |
| Cut | 0.01 | 1.0 | 1.0 | 1.1 | 17% | 0% | 5% | 78%: a step boundary; the ranks run on | All at once | |
| Capture, the first whole one | 0.085 | 0.26 | 0.48 | 0.75 | 1% | 8% | 3% | 88%: frozen, or for frozen ranks | A machine of 0.7 times the speed | 130; 8.8 |
| A later one | 0.085 | 0.22 | 0.27 | 0.35 | 1% | 5% | 3% | 91%: the same | The machine of half the speed | 60; 4.1 |
| Replication | 7.9 | 8.4 | 17.2 | 28.4 | 14% | 6% | 9% | 71%: ranks, and the slow links | A second bundle; the next time, a link of half the rate | 5.7; 3.6 |
| Commit, from the cut | 8.0 | | | 29.7 | 16% | 5% | 7% | 73%: the last copy | All at once | 6.2; 3.7 |
| Flush of 21 GB, stored as 2.1 | 6.8 | 7.6 | 10.7 | 11.4 | 1% | 0% | 6% | 93%: ranks, and their turn | 17% stolen | 1.3; 1.7 |
| Takeover without a whole commit: the hold | 0; 7.9 for a full copy | | | 11.3 | 0% | 8% | 18% | 73% of the target: the link | The target: capture 0.2, copy 9.2, restore 1.8 | 2.4 T; 1.4 T |
| Takeover after one: the hold | The same | | | 6.5 | 0% | 2% | 14% | 84% of the target: the link | The target: copy 6.1, restore 0.1 | 1.6 T; 0.8 T |
| Recovery: the detection | 7.5, for a coordinator | | | 7.9 | 4% | 4% | 12% | 80%: the lost node | All at once | 1.0; 1.1 |
| Recovery: the load | 0.085 | 0.41 | 1.05 | 2.5 | 2% | 2% | 18% | 78%: the replacement | It had fetched most pages during the detection. The job then repeated 61 s. | 21.5 s; 2.5 s |
| Finish | 11.7, `mpiexec`'s | 32.3 | 32.4 | 32.5 | 3% | 0% | 3% | 93%: ROMS's output and last collectives for 26 s, then the store | All at once | 6.5; 2.8 |
| 64 x 48: capture of 2.1 GB, the first; a later one | 0.07 | 2.3; 0.41 | 2.6; 0.47 | 2.9; 0.71 | 0% | 24%; 8% | 1% | 74%; 90%: frozen | | 140; 42 and 10 |
| 64 x 48: the first step; the finish | | | | 27; 24 | | | | The same causes | | |

| Single requests | Count | Median | Slowest 1% |
|---|---|---|---|
| A round trip between two machines | | 0.0014 | 0.0041 |
| The append of a record | 7 | 0.020 | 0.59 |
| A node's freeze and capture | 128 | 0.26 | 0.69 |
| A bundle's first copy | 128 | 8.1 | 28.4 |
| A bundle's upload | 64 | 2.1 | 5.1 |
| A step; under `mpiexec` | 36 | 3.3; 3.2 | 70; 9.9 |

The values in all three jobs' outputs equal `mpiexec`'s, and `tideover check` found no violation. The reference ran without huge pages, and the job with them.

## What stands in the way

Of the 123 s that the job took longer than `mpiexec`'s, about 70 are the one silent loss, 21 the finish, 18 the two holds and 14 the start.

1. **The tail of replication.** The typical copy is now at its limit, and the last takes 3.4 times as long. It sets the age of the newest commit, and steps take 4.3 s instead of 2.8 beside it.
   Spreading a bundle over several holders would remove a slow receiver and the second bundle from the tail. Nothing but fewer bytes helps a slow source.
2. **No shadow ran in either takeover,** although the second had a commit and a notice of 15 T. The event log does not say why. So the holds were 0.8 and 1.4 T against a target of 0.1, and shadows are unmeasured on separate machines.
3. **Memory.** The median machine peaked at 23.5 GB, 9.6 times its state, and the fullest at 29.7 of 32 GB. The default cache takes what the ranks leave, and each agent spent 39 CPU s on clearing pages. These runs do not show the least memory that suffices.
4. **ROMS's last collectives** took 16 s against MPICH's 8, and 44 against 15 in the first run. The cause is not known.
5. **The file server's one interpreter** answers about 45 requests per node before the job starts, and then each node's input records: 8 s at 64 nodes. Records could come from a peer instead.
6. **The first capture of 48 ranks** freezes them for 2.9 s.

## The scaled lab with a model

`benchmarks.model_time_lost` runs the scaled lab on an unmodified model, and compares its NetCDF values. It has only been tried: ROMS on 2 x 2 ranks for a minute, with one silent loss, on a machine at a load of about 50.
Three pairs had equal values, and lost 30%, 1% and 23% by their wall times, of which the start and the loss are 12 to 18 s. A figure for the target needs a quiet machine and about 15 minutes a run.
