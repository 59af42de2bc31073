# CORE-31: rebalance recommendations to all nodes paused the job

- **Found by:** An independent tester (a language model).
- **Symptom:** Before the job's first flush, it paused until the recommendations were withdrawn.
- **Cause:** An unmeasured upload was assumed to take all of the notice, which was an hour for a recommendation.
- **Fix:** It is assumed to take at most 5 minutes. The checkpoint that follows the notice then measures it.
- **Cost:** If that upload takes most of a long notice, the steps after it are repeated.
- **Test:** `test_long_notice_to_all_nodes_before_the_first_flush_does_not_pause_the_job`
