# NODE-6: `rmtree` after `job.run` missed other ranks' files

- **Found by.** An independent tester (a language model).
- **Symptom.** `Directory not empty`, or extra files with `ignore_errors`.
- **Cause.** `rmtree` opens a directory without `O_DIRECTORY`, which did not count as a listing.
- **Fix.** A read of a directory counts as one.
- **Cost.** None.
- **Test.** `test_rmtree_after_job_run_removes_files_of_other_ranks`.
