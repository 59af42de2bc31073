# KB-22, KB-23: when the ranks leave a warned node

Both were known limits. Neither loses a commit. The figures are simulated, for 40 GB a node and a notice of 120 s. The tests are in `tests/simulation/test_notice_slack.py`.

## KB-22: a warned node that ends before its deadline causes a rollback (partly fixed)

**Cause.** Its ranks stay for a shadow or a shared stall. If `--notice` is too long, every reclaim was a rollback: 3 of 3.

**Fix.** After one such loss, the coordinator ends every pre-copy that much earlier, and awaits no further notice: 1 of 3. The commit log has that time, so later coordinators of the run use it too.

**Why the first one stays.** A node can end at any instant before its ranks have left, and nothing announces that, so no policy excludes it. Leaving at once would shorten the exposure from 60 s to about 20 s,
and raise every reclaim's stall from 4.3 to 17.4 s. The rollback stays within `--max-loss`.

## KB-23: an early notice gets no shadow (open)

A notice before the first commit stalls the job for 17.4 s, and a later one for 4.3 s. No step is repeated. Notices soon after an allocation or during a checkpoint did get a shadow in these runs.

**Failed attempt.** With `SHADOW_SLACK_FACTOR` at 1 instead of 2.5, none of eight cases changed, so the slack is not the cause. Before the first commit no transfer has been timed, and there is nothing to preload.
To wait for that commit would stake the steps on an unknown link rate, in order to save 13 s once.

**Second failed attempt.** The takeover waited for the first commit while the estimates left time, for at most 30 s. With four nodes and a notice at 2 s, simulated:

| Transfer, notice | Stall now | With the wait |
|---|---|---|
| 13 s, 120 s | 17.4 s | 9.0 s, with a shadow |
| 13 s, 30 s; 60 s, 120 s | 17.4 s; 64.3 s | The same |
| 20 s, 30 s; 25 s, 30 s; 100 s, 120 s | 24.3 s; 29.3 s; 104.3 s | 54.0 s; 39.5 s; 129.5 s, and each repeats 33 steps |

The coordinator cannot tell these rows apart when it must decide, so the wait would break the promise that a notice which fits costs no step.
