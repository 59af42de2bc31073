# EXEC-50: a wrapper script that runs the model in a scratch directory lost output

- **Found by:** An independent tester (a language model).
- **Symptom:** The script copied the files back after the exit. Those from before a reclaim were missing, with exit code 0.
- **Cause:** Outside files are not saved, and nothing read the missing ones.
- **Fix:** A checkpoint records up to 100 names that have appeared in the model's current directory, if that is an outside one. A
  launch in another directory that lacks one of them stops the job.
- **Rejected:** A refusal at the start. A case directory on a shared file system works.
- **Open,** found by a second tester: files in a subdirectory, or in a scratch directory that is not the current one. No further
  fix was tried. `test_scratch_directory_stops_the_job_only_for_lost_output` is expected to fail.
- **Cost:** The job stops only at its first restart, and also for files that it would not have copied back.
- **Test:** `test_lost_files_of_a_model_in_a_scratch_directory_are_reported`
