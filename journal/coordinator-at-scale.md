# The coordinator at 1,000 nodes

## Problem

Nothing had run above 64 nodes. The first run of 256 nodes (`python -m benchmarks.scaling`, 8 shared
cores) finished, with the coordinator at 31% of a core. The first run of 1,000 nodes on those cores
never reached a step: 76 live nodes were declared lost and six coordinators were deposed in 75 s.

## What grew as the square of the node count

| Cause | How it showed | Change |
|---|---|---|
| A round, which is O(nodes), after every report | By reading the code | `RoundPacer`: a debounce of 2 us per member, and a token bucket of 20 rounds that refills at one per 100 us per member |
| The whole plan to every node at each change | 15 KB per node and change at 1,000 nodes in the simulator | `PlanUpdate`. A node's `Hello` names its plan, so a new coordinator sends a difference too. |
| Every node read the log and campaigned when the coordinator died, each with a 220 KB record | 5,558 store requests in the 9 s around the loss at 256 nodes, 3,100 around a reclaim | Nodes wait up to four heartbeats, by their group. The new coordinator's probes carry a `Redirect`. |
| Every node read every heartbeat while the coordinator was slow | 485,000 reads in 75 s. They starved the coordinator further, so the job never recovered. | A few nodes, chosen by a hash of their id, count first, and only if the heartbeats outnumber the leader's members. |
| Every node read the last record to guard its output publication, at each commit | Found while looking for the agents' memory. The event log does not show store requests. | The directive names the coordinator's last index, and a node only checks that the next slot is empty. |
| Partners were reassigned from scratch | A squeeze of 32 of 256 nodes changed the holders of all 256 groups, so none had a base for its next copy. | `assign_partners` keeps complete sets. A squeeze of 125 of 1,000 changes 238. |

The first three landed together, and 1,000 nodes had not run before them, so their separate gains are
not measured.

## The cost of a round, and the idle load

All runs are of 1,000 nodes on 32 quiet cores, one run each, with a checkpoint every 5 s.

| State | Coordinator CPU | Between checkpoints | Memory |
|---|---|---|---|
| Paced rounds, plan updates, bounded election | 55% | not measured | 26.1 GiB |
| Rounds skip replicated bundles and unchanged directives; publications read no record | 32% | 21% | 25.3 GiB |
| Pings and idle reports every 1 s, status every 2 s, no status requests by the benchmark, cached versions and bytecode | 32% | 13% | 24.6 GiB |

The third row's unchanged 32% is not explained; both are single runs. The second row cut the calls in the simulator's rounds from 36.9 to 16.3 million (100 nodes). A fully
incremental coordinator was not built: with 6 us per node left in a round, the sends cost more than
the rounds, and a level-triggered round is what makes a change of coordinator simple. A tree of relays
was not needed either.

A profile of the idle coordinator surprised: a third was the status, which runs rarely and therefore on
cold caches, a fifth was `write` for the pings, and only a tenth was rounds. I had expected the asyncio
streams to dominate; they were 5%.

## Memory

A node is three processes: the agent has 11.4 MB of its own, its fork server 2.1 MB and a rank 8.9 MB.
Nearly all of it is pages that were copied for a reference count. Per agent, on 8 nodes:

| Attempt | Gain |
|---|---|
| Filling the heap's free blocks before the fork, so that new objects share pages | none |
| `gc.disable()` | none |
| `MALLOC_ARENA_MAX=1` | 0.1 to 0.4 MB; not kept |
| Cached bytecode (the first runs had `PYTHONDONTWRITEBYTECODE` set) | 0.8 MB, and 0.2 MB per rank |
| Library versions read once in the launcher's fork server, and again only if the search path changes | 0.5 MB |
| `argparse` and `encodings.idna` imported before the fork | 0.7 MB per rank, 0.3 MB per agent; 0.35 GiB at 1,000 nodes on 8 cores |

## Memory, sockets and start with the exactness checks

At `ca34828`, 1,000 nodes took 62 GiB, 84 sockets per node and 21 s to start. The earlier figures precede the file monitor, the rehearsal
and the timing of the radix. These are single runs on 4 cores of an overloaded machine, so their wall times say nothing.

| Nodes | 16 | 64 | 128 |
|---|---|---|---|
| Memory per node, MiB, with a share of the launcher and the spare | 71 | 62 | 62 |
| Median sockets per node; with only the radix 4 | 26 | 25; 14 | 46 |
| CPU seconds per node for a job of one step; with only the radix 4 | 0.78; 0.65 | 0.68; 0.63 | 0.73; 0.65 |

- **Memory:** The agent has 14.5 MiB, the file monitor 5.5, the fork server 3 and the rank 25. The benchmark measures during the second
  rehearsal, when the rank and its copy have 19 MiB each. While a control runs too, a node has up to 91 MiB.
- **No leak was found:** In 6,000 steps on 4 nodes, with a checkpoint interval of 1 s, every process kept its descriptor count, and a rank grew by 0.2 MiB.
  An agent grew by 2 MiB, of which 0.1 in the last 150 s.
- **Sockets:** `tune_radix` connects a rank to the peers of every candidate. By the plans those are 15, 15, 28, 51 and 54 at 16, 64, 128, 1,000 and 4,000 nodes.
  This is the cost of a speed feature, and was left: it is bounded, and no result depends on it.
- **Start:** The CPU time per node is constant. It was not divided among the checks.

## Oversubscription

When 1,000 nodes start their ranks on 8 cores, the coordinator gets a 125th of a core, and one poll took 6 to 8 s.
Starting only as many agents at a time as there are cores fixed the boot but not that
launch, so `tideover run` raises its default failure timeout with the nodes per core. A lower priority
for ranks was rejected, because it would change every measurement of interference.

## What is still quadratic

These are rare, and their constants are small. At 1,000 nodes:

- A launch sends each node the whole plan, about 40 MB in all (projected from 40 bytes per route).
- A plan update that moves k groups sends k routes to each node, and each node compares two route tuples.
- If the coordinator goes silent, rather than refusing connections, every node reads the last record once: 240 MB.
- In a partition that cuts off the majority, the nodes that count read one heartbeat per node. If the first of
  them cannot depose the leader, the others join in after 3 to 12 failure timeouts.

## Checks

After the changes, 16,000 seeds of the simulator passed in several batches, and 1,000 seeds with the group
count raised to 34, so that rounds are paced.

## A takeover's cut stays global

Only the source and the target start, stop or load ranks, and only their peers reconnect. But every node
holds and captures at the cut. A cut among the moving group and its peers would save that capture, not the
stall, since the other ranks wait for those within a step. The global cut is also a checkpoint, and restarts the
interval, which at 1,000 nodes is of the order of the time between reclaims. The local cut was not built.

## Control traffic in the simulator

`uv run python -m benchmarks.scaling.simulation 16x48 64x48 256x48 1000x48` takes the protocol's simulator through the
same kinds of faults for 50 steps, and checks its invariants. It models a node's 48 ranks as one unit.

| Nodes | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|
| Takeovers, rollbacks | 4, 2 | 9, 2 | 33, 2 | 123, 2 |
| Control messages per node | 557 | 571 | 610 | 552 |
| Control traffic per node, KB | 59 | 65 | 80 | 118 |
| Of that, plans, KB | 1 | 3 | 10 | 38 |
| Wall time on one core, s | 1 | 4 | 23 | 112 |

## Further runs

[The manual](performance-of-the-releases.md#node-count) has one job per size. These are measured too.

- A second 64 x 48 job passed with 42.4 GiB, cut agreements of 12 to 69 ms, takeover stalls of 185 to 267 ms and recoveries
  of 1.45 and 1.51 s. Its command took 187 s, of which 47 s were the uninterrupted run.
- The manual's job of 1,000 nodes, with 24.6 GiB, did not yet share `argparse` among its ranks. The second one, with 23.7 GiB, did.
- On 8 shared cores, 1,000 nodes start in 24 s and the job passes, but it misses the targets for the cut agreement and for
  the coordinator's CPU.

The test suite runs the same faults on a smaller job (`tests/faults/test_large_job.py`).
