# CORE-803: a hung `--post` command was never reported

Found by an independent tester (a language model). The fix of KB-37 had introduced it.

**How it showed.** With `--post 'sleep 1000'`, the job kept all of its nodes, `--notify-command` never ran, and the status showed no stall.

**Cause.** Any time in `--post` counted as progress.

**Fix.** It counts only while the command's node uses CPU time or waits for the store. `--step-timeout` still does not end the command, since it has no steps.

**Test.** `tests/simulation/test_failure_counts.py`.

**Cost.** A command that only waits for another host for `--notify-delay` is reported as stalled. One that spins is not.
