# STORE-23: a resume from a copy of a running job's directory kept removed files

- **Found by:** An independent tester (a language model).
- **Symptom:** `cp -a` read `receipts/` before `output/`. The job that resumed from the copy finished with 12 files that the program had removed.
- **Cause:** The final publication deletes only paths that a receipt announces, and such a copy is no state that the store ever had.
- **Fix:** A job records the inode and birth time of `job.json`, or its version or time on S3. The first start in a copy records the files
  that have no receipt. The final publication moves those that are not the job's output to `unknown-output/`, since they may be the user's.
  It also writes every file again: one with a single announced version can have a later one in the copy. The tester's case is now exact.
- **A job that finishes during the copy,** found by another tester: `run` reported the copy as finished, although it lacked the final files.
  It now compares a copy's `output/` with the final listings, and exits with 1 if a file is missing.
- **Open:** That comparison has no contents, and `agent` and `check` do not make it. `cp -al`, or `rsync` back over the job, keeps the inode.
  To treat every resume as a copy would move the user's files each time.
- **Cost:** One listing per group at the end, and one per rank that has files. A copy publishes all output twice, and the files that the
  user had put into its `output/` move. A copy that was made before this release first ran the job is not recognised.
- **Tests:** `test_output_is_exact_in_a_copy_with_older_receipts`, `test_file_without_a_receipt_leaves_the_output_only_in_a_copy`
