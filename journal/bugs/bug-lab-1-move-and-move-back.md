# LAB-1, KB-26: a group moved off a slow node and back

**Found** in a run on 64 separate machines. With no fault, 18 of 65 nodes were reported slow. One group moved (35 s stalled), and at once moved back (20 s).

**Cause.** On those machines a transfer causes steal time and work of a tunnel's process, which both counted as the node's slowness. The target became "slow" while it
received the group, so its 20 s had passed when it got the ranks. Nothing compared the gain with the cost: the ranks slept for 93% of a step.

**Fix.**

- A window of `agent/cpu_speed.py` does not count if transfers, or the agent's CPU time, cover over a quarter of it.
- A node reports the share of the time in which its busiest rank needed a CPU. That share times the lack of speed bounds what the job loses. Below 10%, the node is not slow.
- A group moves only when that loss, summed while the node has ranks, exceeds one commit latency. So a move costs at most as much as waiting already has.
- No move starts while the ranks are larger than twice the newest commit. Without that rule, a second run on 64 machines moved a group during its first whole replication, and stalled for 38 s: the latency was that of the empty first commit.
- A node from which a move was ordered is never the target of one.

**Tests.** The last three of `tests/simulation/test_slow_nodes.py` and the last two of `tests/agent/test_cpu_speed.py`.

**Cost.** A move comes later if bundles are large. A node that transfers all the time keeps its last speed. An idle spare still shows no steal time, so a group can move to a slow one once.
