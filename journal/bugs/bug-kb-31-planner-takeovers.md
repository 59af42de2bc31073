# KB-31: `plan` misjudged reclaims and shadows

Found by a comparison with the simulator, and by [a run on 16 machines](../machine-lab.md).

| Cause | Fix |
|---|---|
| If notices were frequent enough to be awaited, the model had no shadows. The coordinator runs them first. | A takeover without another beside it keeps its shadow, and caught-up ones share a switch. |
| The changed share came from the first three checkpoints, which can precede the allocation. It was then 100%. | Checkpoints before the first one of full size do not count. |
| A small switch took 0.15 s in the model. Between machines its fixed part is 0.4 s. | That is its least duration. |

Seconds for each reclaim, beyond a run without faults. Both are projections for 40 GB a node, with the same costs and the same times of notices of 120 s. Each is one run of 2 to 20 reclaims, so one displaced checkpoint is up to 0.5 s.

| Seconds between reclaims | Wait share | Simulated coordinator | `plan` before | `plan` |
|---|---|---|---|---|
| 2,400 | 5%, 15%, 30% | 11.5, 7.1, 5.3 | 10.9, 7.8, 4.9 | The same |
| 600 | 15%, 30% | 8.1, 5.8 | 10.3, 10.3 | 7.8, 4.6 |
| 154 | 5%, 15%, 30% | 10.2, 7.3, 8.8 | 10.0 for all | 10.0, 8.0, 6.0 |
| 38 | 5%, 15%, 30% | 6.5, 7.6, 7.7 | 6.3 for all | 6.3, 6.4, 5.5 |

At the default wait share of 5%, the model is 2 to 5% low, and a single stall has its length to 0.1 s. The 8 to 17% that the manual had stated did not recur with equal faults and equal accounting.
To give every awaiting takeover its shadow was tried: at 30% it predicted 4.9 and 4.1 s for the last two rows.

**Remains.** With frequent notices and a high wait share the model is up to 31% low, since shadows fail and takeovers become holds more often than in it. The shadow on 16 machines cost 1.2 s, give or take 0.7, on a target that lost 38% of its CPU. The model now gives about half of that, which was not measured again.

**Tests.** `test_a_takeover_that_awaits_further_notices_keeps_its_shadow`, `test_checkpoints_before_the_allocation_do_not_hide_the_changed_share`.
