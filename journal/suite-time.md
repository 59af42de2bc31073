# The duration of the test suite

## Problem

The suite must pass on two cores, and was approaching 18 minutes there.

## Where the time goes

Measured on two cores of a busy machine, with every twentieth test by a hash of its id, without those of Veros and
packaging: 87 tests. Two workers keep both cores 90% busy, so the suite is bound by CPU time and not by its waits. Imports
were 70% of the Python samples in a test with four agents. Collection takes each worker 7 s.

In a run of the whole suite beside other work, the slowest tests were the two fault tests of Veros (89 and 63 s), the job of
many nodes (72 s) and the wheel's installation (50 s). They are unchanged.

| Change | Gain by itself |
|---|---|
| Compile the package once, since `PYTHONDONTWRITEBYTECODE` made each command compile it. The fault tests no longer compile NumPy into a private cache. | 83.6 to 77.8 s, in one pair of runs |
| No garbage collection while an agent preloads libraries | 0.91 to 1.14 s of CPU time became 0.66 to 1.02 s, in a script with the same imports |
| `MPIR_CVAR_ENABLE_HEAVY_YIELD` for MPICH | A reference run of six ranks: 3.9 to 4.1 s became 3.0 s |
| A wait polls at 20 times its predicate's CPU time, between 20 and 100 ms | Not measured alone |
| Four workers instead of two | Rejected: 77.8 became 85.7 s. The guess that idle waits dominate was wrong. |
| Set the ranks' variables for all tests, which saves the agent's restart and the CPU probe | Not tried: it would hide whether the runtime sets them. |

Together, in three alternating pairs: 83.7, 85.3 and 86.0 s before, and 71.1, 75.9 and 80.2 s after. No test or assertion
changed.
