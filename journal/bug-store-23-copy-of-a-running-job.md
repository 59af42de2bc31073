# STORE-23: a resume from a copy of a running job's directory keeps removed files (open)

- **Found by:** An independent tester (a language model).
- **Symptom:** `cp -a` read `receipts/` before `output/`. The job that resumed from the copy finished with 12 files that the program had removed.
- **Cause:** The final publication deletes only paths that a receipt announces, and such a copy is no state that the store ever had.
- **Fix:** None was tried. In the copy nothing tells these files from ones that the user has put into `output/`. Deleting every surplus file
  would destroy those, and failing on one would stop correct jobs.
- **Test:** `test_removed_file_is_deleted_from_a_copy_with_older_receipts`, expected to fail
