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

The outputs of the 3,072 ranks and of the flushing job equal `mpiexec`'s. The large job's printed diagnostics do too; its reference's file was deleted by mistake. `tideover check` found no violation.

### What failed in the measuring

- With `NDTFAST = 20`, as the case ships, a step took 10.5 s under MPICH for 0.2 s of computing, and 6.6 s under tideover in strips. On three machines it had taken 0.4 s. So the runs use fewer barotropic steps.
- ROMS's last bits depend on the width of a tile, so a reference needs the same `NtileI`.
- MPICH polls, so with 48 ranks on 8 cores it needs 31 s for its first step on three machines. The job of 3,072 ranks has no reference time.
- The software check refused equal machines: a file above 128 MiB is compared by its time. The runs use `--ignore-check software`.
- The flushing job's event log was lost with its machines.
