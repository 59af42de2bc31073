# OPS-209, OPS-211: `--restart-from` a finished job took a checkpoint from the middle of its run

Found by an independent tester (a language model): year 2 repeated year 1.

- Cause: After `--skip-final-flush` the newest stored commit was taken without a test. And commits were sorted by step, which `tideover.init` resets.
- Fix: A finished source without its final state needs `JOB@STEP`. Readable commits are sorted by their order.
- Tests: `test_finished_job_without_its_final_state_is_not_continued_from_an_earlier_step`, `test_final_commit_outranks_one_of_a_higher_step`
