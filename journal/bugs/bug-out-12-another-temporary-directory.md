# OUT-12: a resume with another `TMPDIR` drops the steps' temporary files (open)

Found by an independent tester (a language model).

- **Symptom.** Steps wrote parts directly to the temporary directory. After a resume with another `TMPDIR`, a merge had 49 of 70 records,
  with exit code 0. Files in a directory from set-up's `mkdtemp` are not affected.
- **Cause.** A restore keeps such a file's absolute path, and skips it if it is not in the new temporary directory.
- **Failed attempt.** The piece recorded its temporary directory, and a restore moved the steps' files to the new one. The tester's three
  resumes were exact. But it overwrote an existing file of the same name there, which may be another rank's. And a saved path from
  `mkstemp`, which a restore creates again today, was invalid if the earlier directory had been removed.
- **Rejected.** A copy that overwrites nothing would stay when a step removes the file by its saved path, and be merged again.
  A stop at the restore would fail every job that leaves an unused temporary file and moves to a node with another `TMPDIR`.
  A stop at a glob cannot tell a merge from a clean-up.
- **Test.** `tests/rank/test_scratch_merges.py`.
