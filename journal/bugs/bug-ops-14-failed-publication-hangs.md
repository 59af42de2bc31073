# OPS-14: an error in the final publication hung the job

- **Found by:** An independent tester (a language model).
- **Symptom:** With `--skip-final-flush` or many nodes, the job stayed in `stopping` and never printed the cause.
- **Cause:** The coordinator kept ordering the failed publication, and no flush starts beside one.
- **Fix:** A failed job publishes nothing more.
- **Cost:** None.
- **Test:** `test_error_in_the_final_publication_ends_a_job_that_skips_its_final_flush`
