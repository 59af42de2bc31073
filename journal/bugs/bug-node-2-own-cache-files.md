# NODE-2: the cache counted its own files against itself

- **Found by:** An independent tester (a language model).
- **Symptom:** After a rank's crash, a node that had spilled replicas failed the job with "the state does not fit".
- **Cause:** The check took only the disk's free space.
- **Fix:** It adds the pool's files.
- **Cost:** None.
- **Tests:** `test_rank_crash_on_node_with_spilled_replicas_does_not_fail_job`
