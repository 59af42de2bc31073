# The duration of the test suite

## Problem

The suite must pass on two cores in 15 minutes. It was approaching 18 minutes there before the first round of changes,
and took 21 before the second. No run has met the limit yet, and none had an idle machine.

## First round

Measured on two cores of a busy machine, with every twentieth test by a hash of its id, without those of Veros and
packaging: 87 tests. Two workers keep both cores 90% busy, so the suite is bound by CPU time and not by its waits. Imports
were 70% of the Python samples in a test with four agents. Collection takes each worker 7 s.

In a run of the whole suite beside other work, the slowest tests were the two fault tests of Veros (89 and 63 s), the job of
many nodes (72 s) and the wheel's installation (50 s).

| Change | Gain by itself |
|---|---|
| Compile the package once, since `PYTHONDONTWRITEBYTECODE` made each command compile it. The fault tests no longer compile NumPy into a private cache. | 83.6 to 77.8 s, in one pair of runs |
| No garbage collection while an agent preloads libraries | 0.91 to 1.14 s of CPU time became 0.66 to 1.02 s, in a script with the same imports |
| `MPIR_CVAR_ENABLE_HEAVY_YIELD` for MPICH | A reference run of six ranks: 3.9 to 4.1 s became 3.0 s |
| A wait polls at 20 times its predicate's CPU time, between 20 and 100 ms | Not measured alone |
| Four workers instead of two | Rejected: 77.8 became 85.7 s. The guess that idle waits dominate was wrong. |

Together, in three alternating pairs: 83.7, 85.3 and 86.0 s before, and 71.1, 75.9 and 80.2 s after. No test or assertion
changed.

## Second round

Whole runs on two cores of a 32-core machine whose other cores were busy, at load averages of 24 to 104. Each row is one
measured run. The rows differ in load and in the product's commit, so they compare only roughly.

| Commit | Workers | Tests | Wall time | Job of many nodes |
|---|---|---|---|---|
| 239a782, before | 2 | 1,769 | 21:00 | 35 s |
| 33d0ad4 | 2 | 1,802, of which one failed on a renamed module | 17:25 | 62 s |
| 6f0f4d2 | 3 | 1,829 | 16:55 | 123 s |
| 5c29663 | 4 | 1,890 | 19:13 | 196 s |
| f49d2f9, after | 2 | 1,890 | 18:36 | 39 s |

The load slows fixed work. Twenty seeds of the simulator took 2.0 s of CPU time in the last run, and 1.47 s as the sum of each
seed's best of eight. By that ratio the last run would take about 14 minutes on an idle machine (projected).

| Change | Gain by itself |
|---|---|
| `tideover check` runs in the test's process | One interpreter start per job, 0.9 s of CPU time |
| Tests set the ranks' variables | The CPU probe's interpreter (0.5 s) for each `run`, and the restart of each `agent`. A new test checks that both commands set the variables; none did before. |
| The demo runs once, from the wheel, instead of three times | 144 s of a worker became 49 to 64 s |
| `gc.freeze()` at a command's exit | `tideover status`: 0.53 to 0.39 s of CPU time, medians of nine alternating pairs |
| `gc.freeze()` after collection | Not measured alone. The simulator by itself gains nothing from it. |
| The worker count follows the CPU affinity | Under `taskset`, pytest-xdist started eight workers on two cores. Not timed. |
| Three or four workers | Rejected. Idle time falls from 11% to 3% with three, but starved jobs take more checkpoints, and the job of many nodes approaches its timeout. |
| Skip the teardown of inherited modules at a rank's exit | Rejected. py-spy attributed 65% of the ranks' samples to it, but `getrusage` measured 40 ms per rank, and open files could lose their flush. |

The product became slower over the same commits, which cancels the first two gains in the fault tests. Six of them, run
simultaneously on two cores each, took 47 and 56 s at 239a782, and 48 and 58 s at f49d2f9. Their workload alone (4 nodes, 600 steps,
no fault, four runs) took 4.9 to 6.1 s of CPU time before and 5.9 to 6.4 s after. The cause has not been found.

At 33d0ad4, 1,680 s of CPU time divided into local agents and their ranks (590 s), the workers themselves (290 s, half of it the
simulator), launchers (210 s), their fork servers (120 s) and separate agents (120 s).

## The job of 128 nodes runs alone

It raises the load to over 200 on 32 cores (measured), at which another test has once timed out from starvation. A file lock now makes it wait for all other tests. Its size, faults and limits are unchanged.
