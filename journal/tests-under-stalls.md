# Tests that depend on speed

## Problem

Full runs on another machine failed one test each, and never the same one. The last was a shadow test whose takeover had no shadow.

## The shadow test

The log showed 3 s for a copy and 2.7 s for a flush. The first guesses were a stall, a cold cache, and a model that was about to end.
All were wrong: the image has 31 MB, the test caps the link at 10 MB/s, and the model runs until a file appears.

The cause was in the product. A node's transfer time was the shortest of its last three samples. The first sample came from the
25 kB bundle of the program's start: 0.02 s, against 3.15 s for the next (measured). So no shadow seemed worthwhile, and the last safe
moment was too late. The test usually passed because the standby reported its own first sample just before the decision. The estimate is now a rate.

That rate first failed the other way. Two equal ranks share most pages, so the real bundle's fetch gave no rate, and the only one was the latency of
the 25 kB bundle. A copy of 0.2 s was estimated at 177 s, and a drain on a full store hung in 3 of 5 runs under load. A rate now counts only for bundles
up to four times as large as a measured one.

| Option for the tests | Result |
|---|---|
| Reclaim again until a shadow runs | Passed under stalls, but would have hidden that defect. Removed. |
| `--takeover live` starts and keeps a shadow whatever the measured times | Chosen. The simulator and a unit test check the automatic decision. |

## Provoking the others

`python -m tests.harness.stalls` runs pytest, and about every 6 s suspends one process of each test, or all of them, for 1 to 3 s.
With 12 workers on 4 cores, 6 of 259 fault, end-to-end and supervisor tests failed (measured, one run).

| Test | Cause | Change |
|---|---|---|
| Damaged piece in a cache | Product: a background check parsed the damaged piece, and its error failed the job | Fixed in the page store |
| Suspended sandbox on a spare | The eviction takes 81 to 90 s by design, and the test waited 96 s | The usual timeout |
| A squeeze, and a pause without packing | The kill at the end of a 5 s or 3 s notice preceded the commit | The test kills after the deadline and the commit |
| Loss of a standby in a switch | The coordinator chose a hold, so the fault's trigger never came | `--takeover live` |
| Interval timer and `os.replace` | Starvation: it reached step 185 of 200 in its 200 s | None |

Of 2,076 other tests, with 6 or 8 workers, 8 failed: that drain and five of `verify` from the same estimate, and two that were new on that day.
A full run under load also showed that `checkpoint` could wait for a step that counted the collectives before `tideover.init`.

Reading found four more programs that could end before their fault. They now wait in their last step.

## The suite's duration

| Change | Gain by itself |
|---|---|
| The large job runs until its release, instead of 250 steps | Its faults end at step 9 on 32 cores, and the other steps took most of its 6 minutes in a run under load. It now runs 26 more, and took 99 s in another such run. |
| Long tests start first, from one queue | Not measured alone. The last 35 tests were nearly all fault tests, and one ran after the exclusive test. |
| The client libraries are built before the first test | 35 s of compilation no longer count against timeouts |
| More than 16 workers | Not tried. Twelve workers saturate 4 cores, and load causes failures. |

## What remains

Two tests in `faults/test_job_end.py` must observe a flush of about 3 s. Tests with the default failure timeout assume that no stall lasts 5 s.
