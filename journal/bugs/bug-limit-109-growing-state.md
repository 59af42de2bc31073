# LIMIT-109: a state that grows within the documented memory fails the job

**Found by** an independent tester (a language model). The ranks of four nodes grew one after the other, and the kernel killed each beside its node's page store.

**Cause.** Each node moved its cache to the disk, which removes the cause, but the coordinator counted three crashes at one step.

**Fix.** Such a failure has `is_cause_removed`, and does not count. A node reports that at most once, so no loop arises.

**Test.** `test_kills_that_the_cache_explains_do_not_count` in `tests/simulation/test_failure_counts.py`, and `tests/agent/test_resources.py`. The tester's script ran only at about half its size, where the jobs finished after at most two kills, so only those tests show a third.

**Cost.** Up to one rollback for each node. Moving all caches at the first kill would save those, but slow the checkpoints of nodes whose ranks never grow.
