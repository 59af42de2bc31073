# The machine lab

## Question

What do a checkpoint and a reclaim cost an unmodified model over real links? On one machine a link is a cap on loopback, which takes no core, adds no latency and is never uneven.
The run on [64 machines](where-the-time-goes.md) had no shadow, and its machines' memory peaked at 9.6 times their state. Do the fixes of both hold between machines?
16 nodes are the fewest with a tail, and with collectives of several rounds.

## Method

ROMS, unmodified, in its `upwelling` case with `NDTFAST = 2`: 3 x 16 tiles of 120 x 120 x 16 points and 240 steps, on 16 virtual machines of 4 cores with 3 ranks each, 2 spares and a file server.
A node has 0.51 GB, the median link carries 217 MB/s (98 to 330), so T = 2.35 s. A checkpoint is due every 40 s, and three reclaims have 40 s of notice. Commit `01ec6320`, measured once by `benchmarks.phases`.
The machines are uneven: the hypervisor stole 5% on average, and a third of the worst one's time. The runtime moved three groups off slow machines by itself.

**The reference of 240 steps was lost:** it had not ended after 270 s, and the machines were released too early. MPICH's figures are those of a run of 15 steps, so there is no paired wall time.
The output values equal those of `mpiexec` on one machine with 3 x 1 tiles, and `tideover check` finds all promises kept.

## Where the time goes

Seconds from the phase's start. Limits are as in [the earlier table](where-the-time-goes.md), and the shares are of all cores up to the 90%.

| Phase | Limit | 50% | 90% | Last | Model | Runtime | Sending | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| **The job** | 44: 240 x (0.146 + 0.038) | | | **240** | | | | | The rows below |
| Start: the agents | 0.3 | 7.5 | 9.8 | 13.6 | 0% | 13% | 2% | 85%: the disk, for the software check | A machine that lost 9.8 CPU s to the hypervisor |
| Start: the first step | 4.2, MPICH's | | | 33.9 | 3% | 5% | 2% | 89%: the last agent, then 13 s for the libraries' records, then ROMS's set-up | All wait |
| A step | 0.18 | | | 0.74; MPICH: 0.81 | 13% | 1% | 7% | 79%: round trips of 1.3 ms | |
| Capture | 0.025 | 0.09 | 0.12 | 0.10 to 0.26 | | | | Frozen | A slow machine, or a larger bundle |
| Replication, the first | 2.35 | 2.5 | 3.4 | 3.7 | 4% | 2% | 7% | 86%: a hold, and the link | 1.2 times the bytes |
| Replication, later ones | About 0.3, the changes | 0.2 to 0.8 | 1.1 to 4.6 | 2.0 to 7.1 | 8 to 16% | 2% | 12% | 70 to 77%: ranks | Each had a takeover beside it: a new holder needs whole bundles, or is a slow machine |
| Flush of 8 GB | | 2.3 | 7.0 | 8.4 | 13% | 2% | 8% | 76%: ranks | 1.2 times the bytes |
| A reclaim's hold, no preload | 2.35 | | | 2.2 | 0% | 3% | 3% | 94%: frozen | The link |
| The same, onto a slow machine | 0.3 | | | 4.0 | 0% | 1% | 3% | 96%: frozen | That machine |
| A reclaim's switch, with a shadow | 0 | | | 0.9 | 1% | 14% | 24% | 60% of the target | A target with 38% stolen |
| Finish | 5.7, MPICH's | 8.8 | 8.9 | 8.9 | 1% | 1% | 4% | 94%: ROMS's output, then the store | All at once |

An append takes 0.015 s, and the slowest 1% 0.12. A node's freeze and capture take 0.11 and 0.20 s, and a bundle's first copy 1.0 and 6.9 s.

The costs below are the excess of all steps from an event's start to its last transfer. A step varies by 0.24 s, so each is uncertain by about 0.7 s.

| Event | Cost | `tideover plan`, from this job's log |
|---|---|---|
| A checkpoint (two) | 0.3 and 0.45 s | 0.83 s |
| A flush | -0.5 s | 0 |
| A reclaim with a shadow | 1.2 s = 0.5 T | |
| A reclaim without one (two) | 2.9 and 4.3 s = 1.2 and 1.8 T | 3.9 s |

1. **Shadows run between machines,** in four of six takeovers, and each reached its log's end. The target of 0.1 T is missed, since T is short here and the fixed part is about 0.4 s.
2. **Memory:** a machine peaked at 4.5 GB, and the fullest at 4.7, of 16 GB. That is still 8.8 times the state, with the operating system and the default budget. This run does not show the least that suffices.
3. The first reclaim came before any commit had the model's state. The coordinator extrapolated a commit of 11 minutes from bundles of 8 MB, and held at once.
4. The second went to a machine that had just been replaced as slow.
5. **The start is furthest from its limit.** The software check now hashes all hand-copied files once for each job, 1 GB here, so the agents take 7.5 s instead of 4.0. It accepts these machines, which it refused before.
   [The libraries' records](storm-on-many-machines.md#why-a-start-is-slow) are the rest.
6. The planner took the share of changed pages for 100%, since the first three commits preceded the allocation. With its default costs and the true share it expects 0.3 s for a reclaim with a shadow, which is a quarter of the cost.

## The scaled lab on the stencil

`benchmarks.time_lost --time-scale 80 --reclaims 2 --unwarned 0`, 4 x 4 ranks on 20 cores of a quiet machine, old and new in turn, seeds 1 to 3. The first version runs only the Python stencil, and the present one the C stencil.

| | `9ddd572` | `4c354466` |
|---|---|---|
| Time lost by paired wall times, in runs of a minute | 12.5, 16.4, 26.0% | 11.5, -19.7, 34.0% |
| By the event log, without the start and the finish | 4.0, 1.9, 2.0% | 2.9, 2.8, 2.4% |
| Start and finish | 7.2 to 7.4 s | 5.1 to 6.2 s beyond `mpiexec`'s |
| A warned reclaim | 0.8 to 1.5 s, the hold | 0.33 to 0.41 s, all costs |

**These pairs resolve nothing.** The C stencil's step took 1.8 to 2.9 ms from one run to the next, under either launcher, and the second new run ended before its reclaims.
T is 0.16 s at this scale, so a reclaim's fixed costs are 2 to 2.5 T, and the target of 1% is missed by any account.

## Projections

`tideover plan` now shares stalls as the coordinator does. For a reclaim every 154 and 38 s it gives 10.1 and 5.6 s each, and the coordinator in the simulator 12.1 and 6.1. It projects 2.2% for the lab, 14% for the fleet,
37% for 4,000 nodes and 2.4% for the coupled lab, without communication and without the tail of slow machines. In the fleet, takeovers are 9.2 points.
