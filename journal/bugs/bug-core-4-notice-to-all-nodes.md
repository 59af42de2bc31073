# CORE-4, K38, K21: a notice to all nodes saved nothing

- **Found by:** An independent tester (a language model). K38 and K21 come from the project's own records.
- **Symptom:** A notice of 24 s stored nothing, although one upload took 15 s.
- **Cause:** Up to three checkpoints were uploaded at once, a late hold replaced an unfinished upload, and the upload
  time counted as 0 despite earlier flushes.
- **Fix:** One checkpoint is uploaded at a time. Flushes measure the upload time, and the log keeps it. Without a
  measurement the job holds at once. A store that throttles so much that no upload fits into the notice (K21) still
  loses the steps since the last flush.
- **Failed attempts:** A first hold that only measured the upload, and was then released, made simultaneous notices hold
  the job twice.
- **Cost:** Before the first flush, a notice to all nodes pauses the job for all of its length.
- **Tests:** `test_notice_to_all_nodes_repeats_no_step_if_one_upload_fits`
