# OPS-406: one lost chunk ended a job of `--restart-from` for good

- **Found by:** An independent tester (a language model), in the fix of KB-5.
- **Symptom:** The job revoked all its commits and then failed, since it cannot start from step 0. Restoring the chunk no longer helped.
- **Cause:** The revocation assumed that there is always something to fall back to.
- **Fix:** If every commit of such a job needs the chunk, it keeps them and stops with the chunk's name, as release bba3f8ca did.
- **Test:** `test_job_with_an_imported_start_resumes_once_its_lost_chunk_is_restored`
