# An input that is not compared still stopped the job

- **Found by:** An independent tester (a language model), in a check of the fixes for EXEC-8.
- **Symptom:** With `--input .`, another agent's log, an earlier log that a resume overwrites, or a removed file of
  `--ignore-file` failed the job.
- **Cause:** The first agent took the other's empty log for an input. The driver still copied such files under the file
  monitor, and required them.
- **Fix:** A file that is named like the node's log, or like it has `log`, `out` or `err` in its name, is one too,
  if it was empty or holds tideover's messages. The ranks
  get the names that are not compared, and copy them unobserved if they exist.
- **Cost:** None.
- **Tests:** `test_input_that_is_not_compared_may_change_or_vanish`, `test_numbered_log_of_another_agent_may_grow`,
  `test_log_that_is_named_after_another_host_may_grow`
