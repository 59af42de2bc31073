# CORE-105, KB-24: the ranks ran beyond `--max-loss` while a cut was delayed

CORE-105 was found by an independent tester (a language model): a partly read file of `/proc` delayed a cut, and one warned reclaim lost 47 s with `--max-loss 40s`. KB-24 came from the simulator.

**Cause.** An obstacle ends only while the ranks run, so each backoff lifted the pause. The interval may take 80% of `--max-loss` and an obstacle 50%.
Paused ranks also ran during the wait of a switch for their next call, and for 50 ms after each failure to stop a thread.

| Option | Problem |
|---|---|
| Never lift the pause | A program that keeps to the manual would hang or fail. |
| An interval of at most 35% for every job | It can double the checkpoints of the many programs that have no long obstacle. |
| Lift the pause up to 95%, then roll back, and use 35% from then on | Chosen. |

**Fix.** The last option. An obstacle that lasts 5% of `--max-loss` shortens the interval too, without a rollback. The third such rollback in a row fails the job by name. Paused ranks do not run on to their next call.

**Tests.** The simulator's `check_risk` no longer excepts obstacles, and `tests/simulation/test_files.py` has the case and its mutation. The tester's case lost 38.2 s of 40 (measured).

**Cost.** A program whose first long obstacle meets the bound repeats up to 95% of `--max-loss`, without any fault. A new coordinator learns the shorter interval anew, so that can happen once for each.
