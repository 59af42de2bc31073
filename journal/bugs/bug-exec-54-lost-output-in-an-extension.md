# EXEC-54: `--restart-from` turned off the lost-output check for the source's files

- **Found by:** An independent tester (a language model).
- **Symptom:** An extension overwrote a history file that had one record, with exit code 0.
- **Cause:** An import exempted every file, so that an extension may replace the source's final files.
- **Fix:** The final piece lists the files that changed in the last step, or since the sample before it. An import exempts only those, and the
  files that the source checked at its exit. An unfinished source has no exemption. One of an earlier release keeps the full one.
- **Cost:** An extension that correctly overwrites a file that the source wrote once, before its last step, stops at its end and needs `--ignore-file`.
- **Open:** A record of the source's last step, such as the mean of a one-year job. Its loss has the same calls as the replacement of a final
  file, so without the exemption every ordinary extension would stop. A run from the beginning could decide, but an extension may have another
  program and inputs, and is usually long. An append that follows the overwrite is reported.
- **Open:** An overwrite before the extension's first marker or client call. It counts as start-up output unless a trial or another restart shows otherwise.
- **Open:** All files of a finished source with `--shared-directory` are exempt. The narrower exemption stopped a correct job of a second tester:
  a client call is no barrier, so rank 0's sample before the last step can have another rank's file of that step.
- **Tests:** `test_extension_that_overwrites_an_earlier_record_of_the_source_stops`, `test_extension_may_replace_the_files_of_the_last_step`,
  `test_extension_may_replace_any_file_of_the_source_in_a_shared_directory`;
  expected to fail: `test_extension_keeps_an_earlier_record_of_the_source_in_a_shared_directory`, `test_extension_keeps_a_record_of_the_last_step_of_the_source`,
  `test_extension_keeps_a_record_that_its_first_marker_interval_overwrites`
