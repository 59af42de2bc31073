# KB-69: tests that fail now and then

Found in full runs of CI. [An earlier entry](../tests-under-stalls.md) has the first causes.

| Test | Cause | State |
|---|---|---|
| Shadows | A wrong estimate of the transfer time | Fixed before |
| Two tests of `test_job_end.py` | They had to observe a flush of 3 s. | Fixed: it has its first rate again, an eighth. |
| `test_lost_work_directory_is_a_fault_of_the_node` | Ranks at the last gate made no call that missed the mounts. | Fixed, and [reviewed here](../review-of-the-unreviewed-changes.md) |
| The interval timer | Starvation: 8,000 file operations per rank must end within 200 s. | Open. It took 48 s on 3 shared cores. |
| `test_every_kind_of_message_survives_replacements_in_flight` | Starvation: it cuts every 20 ms of wall time. | Open, from about nine busy processes per core. Not run again. |
| `test_warned_holders.py` | Its one failure in CI came from a hedged copy, and is fixed. By reading, two causes remain: a receiver that stalls for 1.5 s at the end of a first copy, and hedges that win in all three pairs. | Open. It passed 12 of 12 runs under `tests.harness.stalls`. |
| Any test with the default failure timeout | A node that stalls for 5 s is rightly evicted. | Open |

None of the open ones fails on demand, so none has an expected failure.
