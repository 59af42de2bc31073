# OPS-19: a job could not be deleted from a full store

- **Found by:** An independent tester (a language model), as a lead.
- **Symptom:** `clean --delete-job` and `--fresh` failed with "No space left on device", on a server after 100 s.
- **Cause:** The lease and the mark in `job.json` are writes, and precede every deletion.
- **Fix:** If a probe finds the store full, the logs, checkpoints and chunks are deleted in that order until the mark fits. `output/` stays until then, so a job that is still reported as finished has its output.
- **Cost:** A job without an outcome is refused on a full store, unless its launcher died on this machine: its nodes could not write heartbeats, so their silence proves nothing. If the command is interrupted before the mark, a stopped job may have lost its checkpoints.
- **Tests:** `test_job_is_deleted_from_a_full_store`, `test_silence_on_a_full_store_is_no_proof_that_the_job_has_ended`
