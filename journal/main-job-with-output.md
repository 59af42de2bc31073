# The main job with its output

## Questions

1. On machines with twice their ranks' memory, why does the first whole capture take 40 times its limit, and why does no step end during the first replication?
   One machine has neither their memory's page faults nor their links. Eight nodes are enough.
2. With an unmodified ocean model, its output, 64 nodes, a third of each machine's memory as state, and a store that holds whole flushes: what do a reclaim, a squeeze and a silent loss cost, beside `mpiexec`?

The first question's answers are in [the first capture](first-capture.md) and [disk reads](disk-reads.md). On eight nodes the steps went on during the first replication, so that stall was not reproduced.

## Method

All figures are measured, in one run each, by `benchmarks.phases`. Times are seconds from the phase's start, and shares are of all cores up to the 90%. "Kernel" includes the network and page faults.

| | |
|---|---|
| Machines | 64 nodes and 2 spares, each with 2 virtual cores and 8 GB. A tunnel carries 136 MB/s (68 to 292), with round trips of 1.8 ms, and uses their cores. A disk gives 546 MB/s. The hypervisor stole 4% on average. |
| Store | MinIO on 24 further machines, with about 500 GB. The stand-in used `store serve` on one. |
| Model | ROMS, unmodified, `benchmark` with `NDTFAST = 2`: 4,400 x 4,400 x 30 points in 8 x 8 tiles, 70 steps. One rank for each node, since the tunnel needs the other core. |
| State | 2.9 GB resident, 36% of a machine, of which 1.77 GB are distinct pages. T = 13 s. |
| Output | One NetCDF file of 3.9 GB, which rank 0 writes: the grid, and three 2D fields in every tenth step |
| Faults | A reclaim at 230 s; 8 reclaims in 49 s from 420 s, replaced 120 s after their exit; a silent loss at 800 s. Notices of 120 s, and default settings. |

The squeeze's nodes were not chosen to be partners, and the lost node was not the coordinator.

## ROMS: commit `b278a37c`

**The file equals that of `mpiexec`** after its first 64 KiB, which hold the date, and `tideover check` finds all promises kept. The job took **1,076 s, and `mpiexec` without faults 609.**
The limit is about 780: those 609, 120 s of waiting for capacity, the failure timeout, and three transfers of T, with no repeated step.

| Phase | Limit | 50% | 90% | Last | Model | Kernel | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Start: the agents | 0.3 | 10.1 | 12.0 | 16.1 | 0% | 35% | 62%: the disk, for imports and the software check | |
| Start: the commit before the launch | 0.1 | 14.9 | 14.9 | 14.9 | 0% | 2% | 97%: the store | All wait |
| Start: the first step | 27, `mpiexec`'s | | | **65** | 8% | 15% | 75%: the rows above, and the libraries' records | All wait |
| A step without an event, output included | 8.10, `mpiexec`'s | | | **8.16** | 23% | 5% | 72%: the slowest rank, and one core has none | A step computes for 3.8 s, and 5.2 on the slowest machine. |
| The first capture of the whole state | 0.12 | 0.58 | 1.9 | 4.4 | 1% | 27% | 72%: frozen | Not established |
| A later capture | 0.12 | 0.36 | 0.49 | 0.72 | 2% | 14% | 83%: frozen | |
| The first whole replication, beside two takeovers | 13 | 9.2 | 15.0 | 28.9 | 0% | 30% | 70%: the hold, and links | A slow machine that also received a group |
| The squeeze's replication | 13 | 9.2 | 18.1 | 37.7 | 0% | 24% | 76%: the same | A second bundle |
| A flush of 113 GB, at its default pace | | 143 | 205 | 215 | 2% | 5% | 93%: the pace, and the pause | |
| The single reclaim's stall | 0 | | | 12.2 (0.9 T) | 1% | 46% | 53%: the target | The newest commit had only initialized arrays, so the preload was useless. |
| A move off a node of 0.59 times the speed | 0 | | | 14 | | | | The same |
| The squeeze: the hold's commit | 13 | | | 48 | 0% | 12% | 88%: the last copy | It came 28 s before the first kill. |
| The squeeze: from the last replacement's start to the resume | 13 | | | 21 | | | | |
| The silent loss: the detection | 5 | | | 4.7 | 2% | 4% | 94%: the lost node | |
| The silent loss: the load | 13 | 2.3 | 3.7 | 10.3 | 5% | 28% | 66%: the replacement | It had begun to fetch during the detection. |
| The finish, from the last step | 15, `mpiexec`'s | 37 | 37 | **39** | 2% | 6% | 91%: the store, for 21 s of publication | All at once |

| Single requests | Count | Median | Slowest 1% |
|---|---|---|---|
| The append of a record | 12 | 0.043 | 0.19 |
| A node's freeze and capture | 128 | 0.41 | 2.4 |
| A step; under `mpiexec` | 70 | 7.9; 7.5 | 247; 28 |

Of the 467 s beyond `mpiexec`'s, 264 are the squeeze, 92 the silent loss (77 of repeated steps), 49 the start with the grid's output, 24 the finish, 14 the move and 11 the reclaim.
The four undisturbed steps with a record of 230 MB took 10.5 to 11.4 s, and `mpiexec`'s six 9.4 to 11.8. So output costs this job about 0.6%, which is within the noise.
The squeeze's pause lasted 233 s: the warned nodes stayed until the first of them was killed, and only then did the 120 s of their replacements begin.

## The stand-in with 3,072 ranks

A C program with 48 ranks and 3.67 GB for each node, of which half changes. Its steps sleep for 1 s, and each rank writes a small file. Its digest was right in each run.
Unlike in the run of `bba3f8ca`, on other machines with links of 170 MB/s, its pages are random, so that compression gains nothing. `d28c8db9` ran on machines that had already run the other jobs, with warm caches.

| Phase | Limit | `bba3f8ca` | `b278a37c` | `d28c8db9` | Target |
|---|---|---|---|---|---|
| To the end of the first step | 10, and about 10 for the ranks' own page faults | 110 | 40 | 25 | 20: missed |
| The first capture: 50%, 90%, last | 0.25 | 6.9, 8.4, 10.9 | 1.8, 4.4, 5.5 | 1.1, 1.9, 5.0 | 1: missed |
| The first whole replication | 21.5 then; 26.8 now | 25, 34, 83 | 30, 60, 81 | 25, 37, 56 | 2 times: 2.1 and 3.0 |
| A later replication | 10.8 then; 13.4 now | 15 to 25, 46 to 59, 50 to 76 | 15, 22, 35 | | 2 times: 2.6 |
| Needless moves off slow nodes | 0 | 35 and 20 | 38 | None | |
| The finish, with 3,073 files | 5 | 184 | 29, with `--flush-bandwidth 30MB/s` | 20 | 10: missed |

Between the two new runs, [LAB-1's second cause](bugs/bug-lab-1-move-and-move-back.md) was removed, and the cut at the first boundary was made to wait for the slots.
The last finish had 2 s until the cut, 2.5 for a commit, 11 for the publication and 4.3 for the final flush, with the nodes 95% idle.

## What stands in the way

1. **The start waits for the store.** A second, small ROMS job on MinIO created about 320 records of directories in the 6 s before its first commit, and then spans for 15 s. Sampled stacks were mostly in conditional writes. With `store serve` that commit takes 2.7 s.
2. **The finish has 5 MB from every node,** whatever the job wrote, and one server takes them all. The publication and the flush follow each other.
3. **The slowest link** carries half of the median's rate, so an uncompressed last copy cannot be below 2 times the limit. [Spreading a bundle](replication-tail.md) does not help a slow sender.
4. **A reclaim was not measured in a steady state,** with a recent whole commit and a shadow, since the checkpoint interval of 7 minutes was most of the run. A shadow gains only what its source waits, so 0.1 T stays out of reach for a node that never waits.
5. **The last first capture** still takes 4 to 5 s. On those machines the capture exceeds the memory budget, and its rest goes to a disk of 280 to 740 MB/s. That this is the cause was not shown.

## What failed in the measuring

- The recording of rank 0's machine was deleted before it had been copied. The shares omit that machine, and the steps' times come from `tideover logs --timestamps`.
- Two runs on eight machines preceded these. Their ROMS job showed the causes in the first question's files.
