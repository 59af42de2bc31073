# CORE-303: `checkpoint` compared collectives with the steps of `job.run`

Found by an independent tester (a language model). A program made 10,000 collectives before `tideover.init`, and a node was lost at the 3,500th. In `job.run`, which had 2,000 steps,
every `checkpoint` then waited "until the job has repeated the steps to 3500". By reading: after a rollback from `job.run` to before it, a count of collectives could confirm too early.

**Cause.** The nodes reported the interrupted step without its stage.

**Fix.** They report the step word, and a commit is compared as one.

**Tests.** `tests/protocol/test_lost_work.py`.

The first version of this fix parsed the launch id of a job that waits and has none, so a request at that time crashed the coordinator. The simulator found that in three seeds, and seed 771 is now a test.
