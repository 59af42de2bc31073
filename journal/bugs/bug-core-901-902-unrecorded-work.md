# CORE-901, CORE-902 (open): what the fixes of CORE-601 and CORE-604 leave

**Found by** the author of those fixes, from the code. An independent tester (a language model) wrote the tests. Neither was shown with real processes, and no fix was built.

| Id | Effect | Cause | Why it is open |
|---|---|---|---|
| CORE-901 | If all nodes are lost during a store outage, `checkpoint` confirms without the work since the outage began. In the simulator it confirmed iteration 19 of 62. | Only `status.json` survives, and it looks like that of nodes that were lost when the outage began. | The only sure bound is the status's age, up to `--max-loss`. Each `checkpoint` after the loss of all nodes would wait for twice that. |
| CORE-902 | On a link below 125 MB/s, arrays that are filled late in a notice without a spare can repeat the steps since the notice's last checkpoint. | A bundle below 32 MiB measures no rate, so the estimate assumes that one. | The rate of a small bundle shows mostly latency, and would make fast nodes hold at once. A fix must measure the link with other data. |

**Tests.** `tests/known_issues/test_unrecorded_work.py`, expected failures.
