# Baseline

The first working version is commit `9ddd57248dc59233800e898c0837c1dba6133ddf`, called `baseline` here and in the manual.

It alternated with `c43f418` on an idle 32-core VM, 3 runs each, measured with
`python -m benchmarks.time_lost --reclaims 3 --unwarned 1 --seed 1`.

| | Baseline | `c43f418` |
|---|---|---|
| Time lost, from paired wall times | 6.71, 17.12, 16.98% | 13.64, 4.93, 11.91% |
| Measured loss per warned reclaim | 1.0 to 1.2 s | 0.18 to 0.23 s, and once 7.97 s |

The baseline's event log accounts for 6.74, 5.96 and 5.42%. A sudden loss cost it 5.4 to 6.6 s, and
the finish about 7 s.

The difference in paired wall times is within their noise. The 7.97 s was a rollback after a single
2 s notice, and its cause was not found.
