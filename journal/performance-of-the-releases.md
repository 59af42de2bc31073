# Performance of the releases

This was the manual's page at `abdf0b4d`. Its figures are of the mechanisms that [images replaced](one-mechanism.md).

Every figure is measured, except under [Five-day projections](#five-day-projections). The machines are AMD EPYC
virtual machines, and the nodes are processes on one machine unless stated otherwise. Run the commands in a clone of
this repository. Each benchmark's `--help` gives its workload and options.

The targets refer to two reference jobs of five days, with 48 ranks and 40 GB of state per node. The *lab* has 64 nodes
and loses one every 40 minutes. The *fleet* has 1,000 nodes with the same rate per node. Neither was run at full scale.

| Subject | Sections |
|---|---|
| Faults and checkpoints | [Cost of the exactness checks](#cost-of-the-exactness-checks), [Time lost](#time-lost), [Single events](#single-events), [Compiled models](#compiled-models) |
| Steps without faults | [Communication](#communication), [Veros](#veros) |
| Large jobs | [Node count](#node-count), [Separate machines](#separate-machines), [Flush and restore](#flush-and-restore), [Five-day projections](#five-day-projections) |
| Tools | [Commands](#commands) |

## Cost of the exactness checks

The other sections were measured with `6543837` or earlier versions. These are three alternating runs of `6543837` and a version with the checks, on 32 otherwise idle cores.
For `recovery`, both ran the later version's `benchmarks/programs/timed_stencil.py`.

| Benchmark | Figure | `6543837` | With the checks |
|---|---|---|---|
| `step_time --rounds 12 stencil`, at `5fdc048` | Step time over MPICH's | 1.00, 1.04, 1.06 | 1.03, 1.04, 1.06 |
| `checkpoints --rows time --captures copy`, 4 nodes x 2 ranks x 128 MiB, at `a96e58a` | Ranks blocked, in [copies](#single-events) | 2.5, 1.8, 2.1 | 3.0, 2.4, 3.5 |
| | Wall time added, in copies | 4.8, 3.8, 4.6 | 6.7, 5.8, 6.7 |
| | Until the commit, in copies | 9.5, 6.8, 8.7 | 11.7, 10.6, 13.5 |
| `takeover --step-seconds 0.05 --reclaims 2 --methods live`, at `5fdc048` | Time lost / transfer time | 0.34, 0.48, 0.09 | 0.52, 0.25, 0.20 |
| `recovery --kills 4 --no-check`, at `a96e58a` | From a plain node's kill to the next step, in s | 0.63, 0.55, 0.59 | 1.04, 1.21, 1.12 |

A checkpoint costs more because it holds or hashes every work array that the program does not discard.

## Time lost

```sh
uv run python -m benchmarks.time_lost --design default --seeds 1 2 3 --step-count 80000 \
    --no-paired-run --trace-periods 3 -- --failure-timeout 1s
```

The stencil example runs on 4 nodes x 4 ranks, with the lab's times and sizes divided by 60: 14 MB per rank, a notice
of 2 s and a reclaim every 40 s. Fixed costs do not shrink, so this overstates the loss. The loss is computed
from the steps' timestamps. **It excludes communication overhead** and the wait for capacity.
The results' digests match those under `mpiexec`.

On 32 cores, **3.3% of the wall time is lost** (2.5%, 4.1% and 3.2%; the host was contended during the second run). A run takes
629 to 686 s and 0.9 node-hours, spare included, and has 16 faults. Its only rollback is the one after the sudden loss.

| Cause | Mean loss | | Event | Loss |
|---|---|---|---|---|
| Takeovers | 0.83% | | Warned reclaim, median | 0.19 to 0.41 s |
| Finish and final flush | 0.77% | | Warned reclaim, worst | 1.08 s |
| Recomputation | 0.55% | | Burst of reclaims | 0.4 to 0.6 s |
| Checkpoints | 0.37% | | Sudden loss | 2.9 to 7.3 s |
| Flushes | 0.28% | | | |
| Recovery | 0.27% | | | |
| Start-up | 0.22% | | | |

These runs estimate the communication overhead at -5%, 20% and 17%, from only 1,000 steps under `mpiexec` and with an uncertainty
of 6 to 15 percentage points. A whole run under `mpiexec` took 612 s on another machine of that type.
[Communication](#communication) has better measurements.

The first working version, `baseline` below, is commit `9ddd572`. With `BENCHMARK_PYTHON` set to its interpreter, the same benchmarks measure it.
The two alternated three times. The first two rows use `--reclaims 8 --step-count 40000` on 24 cores of a shared machine.

| Figure | `baseline` | tideover |
|---|---|---|
| Time lost | 8.4%, 5.9%, 7.0% | 4.1%, 4.4%, 5.6% |
| Warned reclaim, median | 1.30 to 1.42 s | 0.12 to 0.21 s |
| Kill to next step, in [copies](#single-events) | 31 to 53 | 7.6 to 13.0 |
| Step time over MPICH's, `stencil` | 0.99, 1.11, 0.93 | 1.07, 1.09, 1.08 |
| The same for `solver` | 1.13, 1.14, 1.35 | 1.19, 1.18, 1.19 |

Designs A to C are this project's implementations of the usual alternatives, in `benchmarks/designs`. SCR, FTI, VeloC
and Charm++ themselves were not run beside them. The comparison uses shorter runs, in which the fixed costs weigh more.
On 32 cores the designs alternate, with 56,000 steps and 9 to 12 faults. All these runs used
[earlier versions](time-lost.md) of tideover.

| Design | Cores | Runs | Time lost | Median loss per warned reclaim |
|---|---|---|---|---|
| tideover | 32 | 3 | 3.5% (3.1 to 4.2) | 0.20 to 0.28 s |
| C: asynchronous partner copy, checkpoint on notice, relaunch | 32 | 3 | 4.9% (4.2 to 5.2) | 0.86 to 0.91 s |
| tideover | 8 | 3 | 6.2% (5.7 to 6.6) | 0.53 s |
| C | 8 | 3 | 6.4% (6.2 to 6.5) | 1.08 s |
| B: blocking partner copy, relaunch | 8 | 3 | 15.4% (15.0 to 16.1) | 3.8 s |
| A: blocking write to the store, relaunch | 8 | 1, shorter | 34% | |

![Time lost by cause for tideover and design C on 32 cores](time-lost.png)

The targets at this scale are 2%, a third of C's loss and a tenth of B's. All three are missed.

## Single events

The unit is a *copy*: the time that all ranks need to copy their state at once into pre-faulted memory. The commands are
`uv run python -m benchmarks.checkpoints`, `benchmarks.recovery` and `benchmarks.takeover`.

| Benchmark | Figure | Target | 32 cores | 8 cores |
|---|---|---|---|---|
| `checkpoints` | Ranks blocked, in copies | 1.3 | 1.2 to 2.0 | 1.5 |
| | Ranks blocked with zero-copy capture | 1 ms | 1.3 to 1.5 ms | 3.1 to 5.0 ms |
| | Wall time added, in copies | 4 | 2.1 to 3.6 | 5.5 to 5.9 |
| | Until the commit, in copies | 6 | 5.1 to 8.4 | 9.6 to 10 |
| `recovery` | Kill to next step, in copies | 15 | 7.6 to 13.0 | 13.2 |
| `takeover`, with sleeping steps of 50 ms | Time lost / transfer time, live, 8 ranks | | 0.09 to 0.24 | |
| | The same with stop-and-copy | | 1.07 to 1.14 | |
| | Time lost / transfer time, live, 48 ranks | 0.125 | 0.19 | 0.28 |

- The rows in copies span six runs with copy capture. With zero-copy capture, a checkpoint adds 1.4 to 1.7 copies and commits after 3.9 to 4.9.
  The 8-core column and the last two rows are from an earlier version.
- Contiguous array data is captured at the speed of `memcpy`. Each array adds about 12 µs to a capture and 15 µs to a
  restore, in a state of 10,000 small arrays.
- A node's memory peaks at 5.1 to 5.2 times its state, or less with replicas on the disk.
- A transfer between nodes uses 98% of a capped link in the median, and 60% at worst. A flush uses 93% to 95% of a
  capped store, and a restore all of it.
- If rank 0 scatters 128 MB per rank in set-up, a takeover takes up to twice as long as with a state that each rank
  creates, and the job needs a quarter more memory ([runs](live-takeover.md#a-state-that-rank-0-scatters)).

The table above predates the saving of variables outside the state. These are medians of interleaved runs on a loaded machine, with
4 nodes x 2 ranks x 128 MiB on 8 cores and a copy of 47 to 71 ms. [The journal](checkpoint-cost.md#where-the-work-runs) has the method.

| Figure | Capture | Target | Release `bf84b0a` | Shortly before `6543837` |
|---|---|---|---|---|
| Wall time added, in copies | Zero-copy | 1.8 | 3.1, 4.0, 3.4 | 3.8, 3.7, 3.1 |
| | Copy | 2.7 | 4.0, 4.8, 5.0 | 4.2, 4.5, 3.5 |
| Until the commit, in copies | Zero-copy | 2.7 | 6.1, 5.9, 6.0 | 6.2, 6.6, 5.2 |
| | Copy | 2.7 | 6.6, 8.2, 8.0 | 6.9, 6.3, 5.6 |
| Ranks blocked, in ms | Zero-copy | 1 | 2.6, 3.9, 3.2 | 17, 18, 27 |
| | Copy | | 80, 75, 76 | 61, 70, 65 |
| Reported over measured cost | Both | 0.8 to 1.2 | Only the pause | 0.89 to 1.09 |

**The targets for the cost are missed,** and the gain with copy capture is near the noise. In the last column, the stencil's pieces also hold 12 MB of halo buffers.

## Compiled models

Under process images each MPI call goes through the rank's driver. These are the times of MITgcm's time loop
on 4 ranks of one node, in alternating runs on a machine whose other load was 14 to 35 on 32 cores.

| `tutorial_baroclinic_gyre` | Step under `mpiexec` | Step time over `mpiexec`'s |
|---|---|---|
| Tiles of 31 x 31 x 15 | 6 to 10 ms | 1.4, 1.4, 1.2, 2.2, 1.3, 1.6 |
| Tiles of 124 x 124 x 15 | 79 to 120 ms | 1.2, 1.2, 1.4, 1.8, 1.1, 1.9 |

The small tiles take 11 to 14 ms, and `mpiexec` takes 5 ms with less load, so expect about 2 on an idle machine.
A repeated blocking call takes 10 to 20 us, against MPICH's 2 to 3.

With the larger tiles an image has 124 MB per rank, of which a replica receives 82 MB, and a capture takes 0.11 s.
[The journal](process-images.md) has the runs with faults. With markers, each printed line stops the model for 0.15 ms.

```sh
uv run python -m benchmarks.checkpoints --rows time --captures compiled --steps 500 --interval 1.5
uv run python -m benchmarks.recovery --compiled --kills 4 --period 4
```

A C stencil with the client runs on 4 nodes x 2 ranks with 128 MiB per rank, on 8 of 32 cores.
Each figure is the median of one run, in [copies](#single-events) of 33 to 52 ms. The host was contended during the third run.
The targets are half of what SCR's partner scheme took on this layout, in separate runs.

| Figure | Target | Runs |
|---|---|---|
| Ranks blocked per checkpoint | | 2.1, 2.3, 2.8 |
| Wall time added per checkpoint | 5.75 | 5.1, 5.8, 8.0 |
| Kill to next step | 23.5 | 16.6, 15.3, 13.1 |
| The same for the coordinator's node | 23.5 | 18.3, 18.2, 15.2 |

The checkpoint target is met in one run of three. The first two checkpoints allocate memory and are not counted: they added 7 to 55
copies. Without the private tmpfs a checkpoint [costs more](time-lost.md#the-rerun-after-the-file-monitor). The mode with markers was not measured.

## Communication

`uv run python -m benchmarks.step_time --nodes 2 --ranks-per-node 8` divides the mean step time without faults by that under mpi4py on
MPICH, with a rank on every core and the agents running. The jobs stay alive and take short, shuffled turns, and their results must be equal.
A second such benchmark ran on the other 16 of the 32 cores. A run's 95% interval is about ±0.02 for the stencil and ±0.04 to ±0.1 for the others. MPICH against itself gives 0.99 to 1.01.

| Workload | MPICH's step | Release `bf84b0a` | Shortly before `6543837` | Target |
|---|---|---|---|---|
| `stencil` | 8 to 10 ms | 1.09 | 1.03, 1.02, 1.01 | 1.00, missed |
| `stencil-uneven` | 12 to 13 ms | 1.03, 1.04 | 1.05, 1.05 | 1.00, missed |
| `solver` | 228 ms | 1.20 | 0.85 | 0.75, missed |
| `solver-small` | 29 to 35 ms | 1.84, 1.88 | 0.64, 0.64 | 0.5, missed |
| `particles`; `spectral`; `pickled` | 0.7; 4; 0.7 ms | 2.9; not run; 2.2 on 2 x 4 ranks | 0.99; 0.99; 0.74 | |

`uv run python -m benchmarks.communication` times single calls in the same way, in one run of four rounds each, so a figure can be off by a
third. The targets are 1.0 up to 64 kB, 1.05 above, and 0.5 for small collectives inside a node.

| Calls, over MPICH | 4 ranks on a node | 24 ranks on a node | 2 nodes x 4 ranks |
|---|---|---|---|
| Point-to-point, 8 bytes | 0.19 to 0.41 | 0.18 to 0.39 | 0.77 to 0.90 |
| `Allreduce`, 8 bytes | 0.55 | 0.91 | 0.48 |
| Other collectives of 8 bytes | 0.13 to 0.42 | 0.12 to 0.55; `Bcast` 1.05; `Reduce` 2.2 | 0.15 to 0.94; `Reduce_scatter` 1.6 |
| `Barrier` | 1.0 to 3.0 | 1.8 | 0.90 |
| Buffers of 64 kB | 0.29 to 1.4 | 0.17 to 2.5 | 0.26 to 0.95 |
| Buffers of 1 MB | 0.29 to 2.5 | not run | 0.17 to 1.25; `Reduce_scatter` 2.1 |
| Pickled objects | 0.14 to 1.6 | 0.22 to 1.6 | 0.14 to 1.03 |

The rows from 64 kB on precede a change that [cut the worst cases](engine.md) inside a node: on 16 ranks, `Send`, `Sendrecv`, `Alltoall` and `Allreduce`
now take 0.52 to 0.95 for 64 kB, and 0.42 to 1.85 for 1 MB. Open MPI 5.0 is faster than MPICH for most small calls inside a node. On 4 ranks tideover is faster than both for
buffers of 8 bytes, except for derived datatypes and `Barrier`. On 24 ranks it is also slower than Open MPI for `Scatter`, `Allgather`, `Scan` and `Reduce_scatter`, by up to a third.

`uv run python -m benchmarks.idle_agents` measures the agents between checkpoints. A member uses 0.07% of a core, and the coordinator
0.45% at 16 nodes and 0.75% at 64. With a rank on every core and synchronised clocks, a job is projected to lose the coordinator's share. With 64
agents on one machine it lost [1.4%](quiet-agents.md#idle-nodes). The target is 0.5%.

## Veros

`uv run python -m benchmarks.veros_step_time --turn-steps 3` divides the mean step time of Veros's ACC set-up by that
under mpi4py on MPICH. The two jobs alternate every few steps, without faults. The target is 1.05. Each case ran three
times on 32 cores.

| Grid | Nodes x ranks | Output | MPICH's step | Ratios |
|---|---|---|---|---|
| 30 x 42 x 15 | 2 x 2 | Through the adapter in both jobs | 99 ms | 0.95, 0.97, 1.00 |
| 30 x 42 x 15 | 2 x 2 | None; Veros alone under MPICH | 81 ms | 0.97, 0.99, 1.03 |
| 120 x 168 x 15 | 2 x 2 | Through the adapter in both jobs | 370 ms | 1.00, 1.01, 1.13 |
| 120 x 168 x 15 | 4 x 4 | Through the adapter in both jobs | 195 ms | 0.98, 0.99, 1.00 |

Whole runs of 5 to 30 s with all default options miss the target: their ratios are 0.95 to 1.15 on the small grid and
1.01 to 1.34 on the large one. They include the first checkpoint's upload and the
rehearsal, and the cores' speed drifts between them.

## Node count

```sh
uv run python -m benchmarks.scaling 16x1 64x1 256x1 1000x1 --steps 110 --output results.jsonl
uv run python -m benchmarks.scaling 64x48 --steps 110 --all-to-all-interval 25
uv run --with matplotlib python -m benchmarks.scaling.plot results.jsonl
```

Each job goes through checkpoints, three single reclaims, a burst that reclaims one node in eight, a kill of the
coordinator and a kill of another node. Every job matched an uninterrupted run in its files and printed
lines, relaunched no surviving rank, and passed `tideover check`.

The state is only 20 KB per rank, so the table shows the cost of coordination. A step is a ring exchange, an allreduce and 1 s
of sleep. A checkpoint is taken every 5 s, 1% of the nodes are spares, and replacements boot at once. Each column is one
job on 32 cores, with the store on tmpfs; the three smallest ran at the same time. A range covers five checkpoints or three
reclaims. [`scaling.jsonl`](scaling.jsonl) has every sample.

![Eight costs against 16, 64, 256 and 1,000 nodes](scaling.png)

| Nodes x ranks | 16 x 1 | 64 x 1 | 256 x 1 | 1,000 x 1 | 64 x 48 |
|---|---|---|---|---|---|
| Command to first step, s | 2.6 | 3.3 | 5.7 | 11.7 | 5.2 |
| Memory, GiB | 0.5 | 1.6 | 6.3 | 24.6 | 40.7 |
| Cut agreement, ms | 4 to 7 | 10 to 12 | 33 to 43 | 99 to 161 | 13 to 29 |
| Replication, ms | 13 to 18 | 32 to 44 | 111 to 144 | 418 to 692 | 38 to 81 |
| Commit, ms | 2 to 10 | 4 to 5 | 5 to 12 | 16 to 87 | 3 to 7 |
| Stall for a takeover, ms | 22 to 24 | 35 to 45 | 141 to 166 | 575 to 643 | 184 to 242 |
| Stall for the burst, ms | 43 | 66 | 216 | 1,596 | 631 |
| Recovery from a kill, s | 1.06 | 1.07 | 1.16 | 1.40 | 1.42 |
| Recovery from the coordinator's kill, s | 1.12 | 1.15 | 1.55 | 2.55 | 2.08 |
| Coordinator between checkpoints, before it is idle, % of a core | 2 | 4 | 9 | 13 | 5 |
| Coordinator with a checkpoint every 5 s, % | 3 | 5 | 12 | 32 | 7 |
| Largest commit record, KB | 4 | 13 | 66 | 238 | 17 |
| Event log entries per node and checkpoint | 7.4 | 7.0 | 6.0 | 6.4 | 6.5 |
| Store requests per rank and checkpoint | 5.3 | 4.1 | 3.1 | 3.4 | 3.2 |
| TCP sockets per node: median, highest | 8, 10 | 10, 12 | 14, 18 | 13, 18 | 132, 139 |
| TCP sockets of the coordinator | 22 | 75 | 271 | 1,012 | 202 |

| Figure | Definition |
|---|---|
| Memory | The proportional set size and the page tables of all processes, before the first fault |
| Cut agreement | From the coordinator's start of a checkpoint until the last node knows its step |
| Replication | From the last capture until the last copy is verified. It includes requesting the copies, and all nodes share the cores. |
| Commit | From there until the record is durable |
| Stall | From the first node's hold until the last node resumes |
| Recovery | From SIGKILL, which resets the connections, until the last node resumes. 1 s of it is the replacement's step 0. |
| Store requests | The agents' requests, with the publication of one output file per rank. The launcher writes the logs. |

The targets at 1,000 nodes also use a second job, with `--checkpoint-interval 10 --steps 170` and a later version.

| Target at 1,000 nodes | Result |
|---|---|
| Start within 60 s | Met: 12 and 14 s |
| Fit in 24 GiB | Met by the second job, with 23.7 GiB |
| Cut agreement plus commit within 250 ms | Met: 120 to 227 ms over nine checkpoints, without replication |
| Coordinator at most 25% of a core | Met with a checkpoint every 10 s (18%); missed with one every 5 s |
| A takeover involves only the nodes that it must | 2 nodes start, load or stop ranks, and 2 to 16 get another partner. Every node still holds and takes a checkpoint. |
| No quadratic cost | Every row above is linear or constant. The exceptions are the plan, which gives each node one route per node at a launch and one per moved group later, and [three rare cases](coordinator-at-scale.md#what-is-still-quadratic). |

**The tables above are from earlier versions.** At `ca34828`, on 32 cores, the job of 1,000 nodes passes with these figures, so it misses the target of 24 GiB.
[The journal](coordinator-at-scale.md#memory-sockets-and-start-with-the-exactness-checks) has the smaller runs that show the causes.

| 1,000 x 1 | Earlier | `ca34828` | Cause |
|---|---|---|---|
| Memory, GiB | 25 | 62 | The exactness checks: each rank's forked copy for a rehearsal, the shared pages that a rank has copied, and each node's file monitor. A node takes 62 MiB at any node count, 50 MiB between rehearsals, and up to 91 MiB while its rank has two copies. |
| Command to first step, s | 12 | 21 | All nodes start on the same cores. A job of one step takes 0.7 s of CPU time per node, at 16 to 128 nodes. |
| TCP sockets per node | 13 | 84 | The ranks time up to four radices for their reductions at a launch, and those connections stay open. Their count grows with the logarithm of the node count. |

## Separate machines

Each machine runs `tideover agent --takeover METHOD -m tideover.examples.stencil --block-size SIZE --step-seconds SLEEP
--timing-file FILE`, and `python -m benchmarks.host_costs --store STORE --job JOB --timing-file FILE`
computes the loss per event from the steps' timestamps. Notices last
120 s, and lost machines are destroyed. Each column is one run, on virtual machines whose links carry
only 100 to 250 MB/s and whose speeds vary. Every finished job's digest equalled an uninterrupted run's, and
`tideover check` passed.

**64 machines** with 4 cores, 16 GiB, 4 ranks and 2 GB of state each, one spare, and MinIO on 40 more. A step takes 1.2 to 1.3 s, of
which 0.8 s is sleep. A replacement is requested at each notice, and joins after 1 to 2.5 minutes.

| Seconds lost | `--takeover live` | `--takeover copy` |
|---|---|---|
| Reclaim, with the copies that follow it | 3.0, 4.5 | 15.7, 9.6 |
| Reclaim of the coordinator | 6.8 | 21.6 |
| The holds of those three reclaims | 1.1 to 2.0 | 5.8 to 19.2 |
| Sudden loss: recovery | 26 | 45 |
| Sudden loss: recomputation | 72 | 113 |
| Burst of 8 reclaims within 30 s: stall | 44 | 42 |
| The burst's wait for capacity | 99 | 36 |
| The burst's [later moves of packed ranks](separate-machines.md#8-64-and-250-machines-with-large-state) | 19 | 27 |
| First checkpoint, which allocates the buffers | 15 | 16 |
| A later checkpoint | 2.9, 5.7 | |
| Total duration of the 640 steps | 1,072 | 1,160 |

No step was repeated after a notice. The slowest link sets the time from capture to commit, 38 to 72 s. The `copy` job was
ended during its final flush, after it had printed its digest. The median machine used 24% to 46% of its cores and 80% of its
memory. During the `live` job's burst, several reached 100% of their memory, page cache included.

**250 machines** with one core, 4 GiB, one rank and 14.5 MB of state each, five spares, and the file server on one more. A step takes
0.97 s, of which 0.9 s is sleep, and a checkpoint is taken every 20 s. The median machine used 18% of its core and 23% of its
memory, and the coordinator's 37% of its core.

| Event | Seconds lost |
|---|---|
| Checkpoint: median of 11; worst | 0.0; 5.9 |
| Reclaim | 0.71, 0.74 |
| Sudden loss: recovery, with the 5 s failure timeout | 7.5 |
| Sudden loss: recomputation | 7.9 |
| Sudden loss of the coordinator: recovery, in a second job that was not run to its end | 11.5 |

**One node of 48 ranks.** `python -m benchmarks.host_takeover --store STORE --job JOB --index INDEX --ranks-per-node 48
--piece-size 28MB --step-seconds 1.5`, with the indices 0 to 2 on three machines, moves 1.3 GB between them. In one run each, a live takeover lost 3.4 s and a stop-and-copy 18.6 s. That is
a ratio of 0.18, against a target of 0.125. With steps of 27 ms, `--takeover auto` selects stop-and-copy,
which lost 5.7 and 9.0 s.

## Flush and restore

A flush of a checkpoint to the store should slow the steps by at most 1%, and should not delay appends to the commit log.
Neither a flush nor a restore from the store may start over after a reclaim.

`uv run python -m benchmarks.storm` measures both on 32 cores, with one rank per node.
[The journal](store-level.md#runs-of-64-and-1000-nodes) has the exact commands and every run. Some ran with
64 concurrent uploads instead of the present 16.

| Figure | 64 nodes of 14 MB, computing | 1,000 nodes of 0.5 MB, sleeping |
|---|---|---|
| Slowdown during a flush to a directory | 1.25%, standard error 0.8 | -0.15%, standard error 0.2 |
| The same to the capped file server; two runs | 9.4% and 1.5%, standard errors 2.5 and 3.6 | |
| The store's minimum time for a flush or a restore | 4.3 s | 13.3 s |
| A flush with 4 or 5 reclaims during it | 7.8 s | 17.7 s |
| A restore with those, a sudden loss and a store outage of 3 s | 7.9 s | 27.4 s |

**The target of 1% is not shown at 64 nodes:** the result is within the noise with a directory, and misses the target with the
file server. A flush at the lab's full rate was not run. The restored job of 1,000 nodes was stopped before its end, so its
result was not checked; a slower one on 8 cores matched a serial computation.

## Five-day projections

**Every figure in this section is projected** by `tideover plan`, from costs that were measured
with far less state and without the [exactness checks](#cost-of-the-exactness-checks). **Both targets are missed,** even without communication overhead.

```sh
tideover plan --zero-copy --runs 40                             # the lab
tideover plan --zero-copy --runs 4 --nodes 1000 --spares 10     # the fleet
```

| | Lab | Fleet |
|---|---|---|
| Target for time lost, communication included | 1% | 5% |
| **Time lost without communication overhead** (range of the runs) | **2.2%** (1.9 to 2.7) | **13.7%** (13.2 to 13.9) |
| With an assumed overhead of 3.5% | 5.5% | 16.6% |
| With one of 8% | 9.4% | 20.0% |
| Wait for capacity, in addition | 5 min | none |
| Wall time at these three overheads; 120 h under MPI | 123, 127, 133 h | 139, 144, 150 h |
| Node-hours at these three overheads | 7,980, 8,260, 8,610 | 140,400, 145,300, 151,500 |
| Node-hours under MPI, on demand | 7,680 | 120,000 |
| Spares | 1 | 10 |
| Checkpoint interval, store interval | 450 s, 24 min | 154 s, 158 min |
| Takeovers, rollbacks | 176, 10 | 3,043, 158 |

The stencil's overhead was [measured](#cost-of-the-exactness-checks) on one machine, with steps of milliseconds. It is unknown for steps of 1 s on a real network.

| Cause, without communication overhead | Lab | Fleet |
|---|---|---|
| Takeovers, with their checkpoints | 0.50% | 7.37% |
| Periodic checkpoints | 0.80% | 1.22% |
| Recomputation | 0.51% | 2.36% |
| Recovery | 0.09% | 1.31% |
| Flushes | 0.21% | 0.47% |
| Final checkpoint and flush | 0.07% | 0.95% |

Background replication costs the most: every checkpoint pays it once, and a live takeover twice.
[The journal](planner.md#sensitivity) shows the effect of each input. The fleet's figure may be too low. After overlapping
takeovers the coordinator can overestimate the transfer time and then choose stop-and-copy.

| Input | Value | Origin |
|---|---|---|
| Node | 48 ranks, 40 GB, steps of 1 s, a set-up of 30 s | The reference job |
| Link; store | 25 Gbit/s; 10 GB/s | The reference job, with the [measured utilisation](#single-events) of both |
| Reclaims | One per 40 min and 64 nodes; a notice of 120 s, but none for 5%; a median boot time of 150 s | The reference job |
| One copy of a node's state | 1.2 s | Assumed: 33 GB/s. 32 ranks reached 37 GB/s. |
| Capture pause | 20 ms | [Measured](#single-events) with zero-copy capture |
| Background replication | 4.0 s | [Measured](#single-events) as 3.3 copies with 8 ranks on 8 cores of a loaded machine. Quieter runs of the release gave 2.1. |
| Wave of a live takeover | 0.13 s | One rank's copy at a measured 6.5 GB/s |
| Switch; restore | 0.6 s; 1.8 s, each plus the coordination time | Assumed: a digest takes half a copy. |
| Coordination time | 0.09 s in the lab, 0.61 s in the fleet | The stalls under [Node count](#node-count) |
| Flush slowdown | 1% | [Measured](#flush-and-restore) on 64 nodes |
| Share of a step that waits; bytes received | 10%; 0.5 GB per step | Assumed |

## Commands

The links give each method and more cases.

| Command | Case | Time |
|---|---|---|
| [`status`, `checkpoint`, `drain`, `stop`, `clean`](feature-timing.md#operations-commands) | 2 to 8 ranks | 0.6 to 1.1 s |
| [`logs`](feature-timing.md#operations-commands) | 1,000,000 lines | 2.5 s |
| [`verify`](verify.md#duration) | The porting guide's program, on 2 cores | 12 to 13 s |
| [`export`, `load_checkpoint`](export-and-restart.md#times-of-each-operation) | 2.1 GB, on 4 cores | 2.1 s, 1.2 s; 2.6 s and 1.4 s with xarray and `numpy.load` |
| `plan` | The lab, the fleet, on one core | 4 s, 10 s |
| `report` | The fleet's five days, twice on 4 shared cores | 71 and 80 s, in 1.2 GB of memory |
| `check` | The same | 213 and 283 s, in 1.6 GB of memory |

For the last two, `uv run python -m benchmarks.event_log DIRECTORY` writes synthetic logs: 8.1 GB of events in 92,000 objects,
and 2.0 GB of commit records.

The [file server](file-server.md#throughput-of-the-chosen-variant) reaches 99% of a `--bandwidth` of 100 MB/s and 94% of
500 MB/s. One event loop receives all uploads, and saturates at 0.6 to 0.9 GB/s.
