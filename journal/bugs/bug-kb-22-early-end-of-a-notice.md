# KB-22, KB-23: when the ranks leave a warned node

Both were known limits. Neither loses a commit. The figures are simulated, for 40 GB a node and a notice of 120 s. The tests are in `tests/simulation/test_notice_slack.py`.

## KB-22: a warned node that ends before its deadline causes a rollback (partly fixed)

**Cause.** Its ranks stay for a shadow or a shared stall. If `--notice` is too long, every reclaim was a rollback: 3 of 3.

**Fix.** After one such loss, the coordinator ends every pre-copy that much earlier, and awaits no further notice: 1 of 3. A new coordinator learns that again.

**Why the first one stays.** A node can end at any instant before its ranks have left, and nothing announces that, so no policy excludes it. Leaving at once would shorten the exposure from 60 s to about 20 s,
and raise every reclaim's stall from 4.3 to 17.4 s. The rollback stays within `--max-loss`.

## KB-23: an early notice gets no shadow (open)

A notice before the first commit stalls the job for 17.4 s, and a later one for 4.3 s. No step is repeated. Notices soon after an allocation or during a checkpoint did get a shadow in these runs.

**Failed attempt.** With `SHADOW_SLACK_FACTOR` at 1 instead of 2.5, none of eight cases changed, so the slack is not the cause. Before the first commit no transfer has been timed, and there is nothing to preload.
To wait for that commit would stake the steps on an unknown link rate, in order to save 13 s once.
