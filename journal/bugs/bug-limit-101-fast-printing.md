# LIMIT-101: fast printing made healthy nodes count as lost

Found by an independent tester (a language model). With 16 ranks that printed 870 MB, agents did not run for 5 to 100 s, commits were revoked, and the repeated lines did the same again.

| Cause | Fix |
|---|---|
| An agent blocked on its launcher, once 16 MiB were queued (also CORE-205). | It never blocks. A supervisor reads its ranks' pipes against two credits of 1 MiB, which the agent withholds while its launcher or its printer is 4 MiB behind. |
| A channel was read until it was empty. | A turn ends after 10 ms, for the file server's channel too. |
| After a rollback, one call collected the hashes of all undone lines, for up to 10 s. | It takes four records in each turn, and holds the new lines back meanwhile. |

A rank that waits for a credit counts as one that waits for the store, so `--step-timeout` does not blame it. A capture empties the pipes without a credit. A program that prints less than 1 MiB causes no message for this.
A thread for the filter was rejected: the loop would wait for the interpreter's lock after each system call.

**Tests.** `tests/agent/test_text_floods.py`, `test_no_pipe_is_read_without_a_credit`, `test_suspended_launcher_blocks_a_rank_that_prints_without_limit`. The tester's job now prints its 48 million lines in 30 s on 3 cores.

**Cost.** Under a suspended launcher, a rank blocks after about 6 MiB of its node's text. Its agent used to block after 16 MiB.
