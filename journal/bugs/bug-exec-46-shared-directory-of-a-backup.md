# EXEC-46: a job from a backup of the store deleted the running job's shared directory

- **Found by:** An independent tester (a language model).
- **Symptom:** The original job failed with an error about a missing file.
- **Cause:** Both have one job id, and rank 0 took every other directory of that id for stale.
- **Fix:** Rank 0 holds a lock for its copy, and a locked copy is not deleted.
- **Cost:** The copy of a node that is still paused at the job's end stays until `clean --delete-job`.
- **Test:** `test_resume_of_a_backup_keeps_the_shared_directory_of_the_running_job`
