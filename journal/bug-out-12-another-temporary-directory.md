# OUT-12: a resume with another `TMPDIR` drops the steps' temporary files (open)

Found by an independent tester (a language model).

- **Symptom.** Steps wrote parts directly to the temporary directory. After a resume with another `TMPDIR`, a merge had 49 of 70 records,
  with exit code 0. Files in a directory from set-up's `mkdtemp` are not affected.
- **Cause.** A restore keeps such a file's absolute path, and skips it if it is not in the new temporary directory.
- **Test.** `tests/rank/test_scratch_merges.py`.
