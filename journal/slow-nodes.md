# Slow nodes

**Problem.** One node at a third of its speed slowed the whole job beside an idle spare, with no message. Every step waits for the slowest rank,
so all nodes show the same step time. The most that a move can gain is the whole slowdown, for the cost of one takeover.

| Signal | Verdict |
|---|---|
| The ranks' time in MPI waits | Finds the rank that the others wait for, but a rank with more work looks the same. |
| A trial move | Exact, but moves every uneven job once. |
| Instruction counters | Most virtual machines have none. |
| A short probe alone | Sees the clock rate. A task that has just woken preempts the others, so it misses contention. |
| Run-queue delay alone | Also counts a rank's own threads and children. |
| **Probe x (1 - delay that other processes explain - steal time)** | Chosen: `agent/cpu_speed.py`. Only the last two rows were built. |

The probe is MD5 of 32 KiB, three times: 441 to 512 MB/s in 40 samples on a loaded machine. With the counters it takes about 0.4 ms, in the wake-up that
already samples the memory (every 10 s on an idle agent). So it adds no wake-up.

A node is slow below two thirds of the median host's speed for 20 s (`protocol/speeds.py`). Nodes on the same CPUs of one machine get one common speed.
The group moves as a packed one does, and yields its spare to any notice. The slow node stays, as the last choice: a drain would have cost a fixed
pool its spare. It keeps its last speed with ranks, since an idle machine shows no steal time, and so it never gets the group back for being faster.

Measured with `python -m benchmarks.slow_node`, on two nodes and a spare with one core each. Each row is one run, and each result equals `mpiexec`'s.

| Case | Reported speed | Moves | Step, ms: before, with the load, after |
|---|---|---|---|
| Two busy processes on one node's core | 34% | One, 47 s after the load began | 7.0, 18.2, 7.8 |
| The same, while other work loaded the spare too (two runs) | 61% and 38%; the spare 14% and 12% | None | |
| Rank 1 has three times the work; the spare was loaded | 97%, and no message | None | 17 to 18 |
| All nodes share three cores with six busy processes | No message | None | 7.1, 24 |

The last run ended about 50 s after the load began, which barely covers the time to a decision.
My first guess for the second row was a bug in the spare's measure. Both times other tests really ran on its core.

**Not seen:** a lack of memory bandwidth, a slow network or disk, a control group's quota, and the only node of a one-node job. Steal time and a lower clock
rate are tested only with given counters. A spare's estimate is pessimistic: it counts only idle time. A node gets two tries at a move under one coordinator.
