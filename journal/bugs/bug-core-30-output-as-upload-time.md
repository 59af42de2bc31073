# CORE-30: the final output's upload was taken for a checkpoint's

- **Found by:** A reading of the code.
- **Symptom:** After an output commit at the store level, the log's `upload_seconds` was the time of that small upload. A notice
  would then have chosen an upload of the state that could not fit.
- **Cause:** Checkpoints and output commits share the code that measured it.
- **Fix:** Only a checkpoint is measured. That has no cost.
- **Test:** `test_upload_of_the_final_output_is_not_taken_for_that_of_a_checkpoint`
