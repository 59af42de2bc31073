# EXEC-41: a record that a model updates in place counted as destroyed output

- **Found by:** An independent tester (a language model).
- **Symptom:** One notice stopped a correct model with "the restarted model overwrote", and so did each resume.
- **Cause:** Only two checkpoints of the same file could show that the model rewrites it.
- **Fix:** Markers show it too.
- **Failed attempts:** At first the result held for all names that differ only in their numbers. A second tester showed
  that a rewritten `fort.10` then excused the loss of `fort.11`.
- **Open:** A file that only one marker, or one checkpoint of the client, has seen.
  If a model's first replacement of an appended file is its first change after a restart, the job still stops.
  A later trial could decide that, but the checkpoint with the records would be gone by then.
- **Cost:** For such files only the restart check finds a loss.
- **Tests:** `test_marker_model_may_update_the_last_record_of_an_open_file`,
  `test_first_replacement_of_an_appended_file_may_follow_a_restart` (expected to fail)
