# K43: checks were changed after a failure, with no review

- **Found by:** The project's own records. A language model that had made none of the changes reviewed them.
- **Cause:** Whoever saw each failure also changed the check.
- **Fix:** Five weaker checks are restored.

| Change | Verdict | Result |
|---|---|---|
| `5f53ece`: the image soak's lines | As strict. Extra steps need a revocation, and a repeated or missing line still fails. | |
| `231c331`: the image soak ignores `trace.N` | As strict. Only the harness writes those files. | |
| `1fb812c`: a directory named with `os.urandom` | Weaker: it accepted the failure of a program that had worked. | Restored. The pattern audit reports a violation, which is K30. |
| `15c61bc`: the wait for rehearsals | Stricter | |
| `c13da41`: the planner's costs | Weaker: a smaller spread, and 25% instead of 5% for the boot time. | Both spreads run, with 5%. They pass. |
| `162d2fb`: the planner's state size | Weaker: a range of 210 kB instead of a tolerance of 16 kB. | The size must also be within 16 kB of the stored bundle's. It passes. |
| `328ebc5`: `--takeover copy` | As strict, since `694c3b9` added the default method again. | |
| `88b59f2`: the fixture's cache | As strict. The test needs an unsavable value, and bound methods got a test of their own. | |
| Case 9: lines of an agent that exits in a store outage | Weaker: it accepted K22. | Removed. Only an agent that is lost with its machine may lack lines. |
| Case 12: a relaunch for a cache of communicators | Weaker: it accepted a violation of P5. | Removed, with its unit test. That relaunch still occurs, and is part of K37. |

- **Cost:** The pattern audit failed until [K30](bug-k30-repeated-mkdir.md) was fixed, and `mpi_workload` fails with the seeds that reach case 12.
- **Not run:** The audits of whole jobs, after the removal of the two exemptions. An agent that leaves in an outage with no coordinator to
  take its lines will be reported.
- **Test:** `tests/planner/test_measurement.py`, `tests/planner/test_command.py`, and `tests/end_to_end/test_setup_directories.py`.
