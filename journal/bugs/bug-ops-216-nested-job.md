# OPS-216: `--fresh` deleted another job below its directory

- **Found by:** An independent tester (a language model).
- **Symptom:** A job that was started in the `output/` of another, with the default store, was deleted with it while it ran.
- **Cause:** A deletion took every key below the prefix for its own.
- **Fix:** It is refused, before any change, if a `job.json` below the prefix is the record 0 of a job. The final publication, which moved such a job to `unknown-output/`, leaves it in place.
- **Cost:** One more listing of the job.
- **Tests:** `test_job_with_another_job_in_its_directory_is_not_deleted`, `test_final_publication_does_not_move_another_job`
