# EXEC-31: a start line or a coarse timer in a log stopped a correct model

- **Found by:** An independent tester (a language model), in a check of the fix for K14.
- **Symptom:** "The model's restart is not exact", with no fault.
- **Cause:** Only a file that differed between two trials was exempt. These lines are equal in both.
- **Fix:** A text file is compared without its labelled timers, the current time of day and the lines that the start-up
  adds. Its other numbers must be equal, and a repeated record or a table's repeated header is still an error.
- **Failed attempts:** The first fix skipped each line with "start" and only integers, and any number soon after a
  timer's label. A second tester showed that this hid results.
- **Open:** A labelled value that differs by more than the process's age is now a result. A smaller difference cannot be
  told from a timer. The start lines are the model's own writes, and to delete them could delete results.
- **Rejected:** A pause in the second trial would show an elapsed time without a label, but no CPU time, and would exempt
  the results in the same file. So would a rule by file name alone.
- **Cost:** After a fault such a log differs from that of an uninterrupted run, and the job warns of it. A coarse timer
  with an unknown label still needs `--ignore-file`.
- **Tests:** `test_log_that_differs_in_no_result_is_accepted`, `test_only_start_lines_and_timers_may_differ`

**Failed attempt:** To count any difference of a value without "wall" or "cpu" as a result found the small model time. It also
refused four of the test's correct logs, such as `elapsed 3 s`.
