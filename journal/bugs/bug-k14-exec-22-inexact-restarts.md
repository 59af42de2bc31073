# K14 and EXEC-22: an inexact restart finished with exit code 0

- **Found by:** K14: the project's own records. EXEC-22: an independent tester (a language model).
- **Symptom:** With the client or markers, a time mean that the restart files omit, or a record that follows the marker,
  was wrong or missing after a reclaim. Only the optional `verify` showed it.
- **Cause:** The job trusted the model's restart.
- **Fix:** While the job's process waits, a second one restarts from a copy of an earlier boundary, and the files of the
  two are compared: once early, and from a late boundary to the exit if the job has been restarted. No check can find
  state that shows in neither interval, or only in files that also hold timers. A job that an earlier release began is
  not checked, nor is the exit of one that was restarted in its last interval. The final checkpoint precedes the exit,
  so a difference there is recorded as a permanent failure; at first a resume ended with code 0.
- **Failed attempts:** To continue the job in the restarted process would make hidden state change the result without a
  fault. A trial from the last boundary would flag values that every step computes again.
- **Cost:** Each checked interval runs twice, or three times if a file differs, with one launch for each repetition.
  Meanwhile the job needs twice the model's memory and up to four times its files' disk space, and a notice waits. After
  a restart, a client job copies its directory at checkpoints in up to 1% of its time. A model whose restart changes a
  file now stops without a fault.
- **Tests:** `tests/compiled/test_inexact_restarts.py`, `test_history_record_right_after_the_marker_survives_reclaim`

## Later fixes

- **A program after the last step** turned the trial at the exit off. The file monitor sees its writes, and now its
  `connect` calls, so only an outside write or a connection does. The trial repeats any other such program. Tests:
  `test_exit_is_checked_after_the_start_of_a_program`, `test_trial_at_the_exit_repeats_no_connection_of_a_child`.
- **`check`** found no violation in a job that had failed on a difference at its exit. It now reports P3. Test:
  `test_difference_at_the_exit_fails_each_resume_until_it_is_accepted`.
- **A fine timer** exempted its whole file. If two trials differ only in labelled timers, the numbers with five or more
  decimals are now compared. Test: `test_result_beside_a_fine_timer_is_compared`.
  That took a timer with a tab or with padding for a result, which would stop a correct model. Test: `test_padded_timer_is_no_changed_result`.
- **Still open:** state that shows in no compared interval. A value that step m keeps for step n shows only in a process
  that runs from m to n. For any m and n that is the whole run without a restart.
