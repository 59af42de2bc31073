# TOOL-23: `--restart-from` drops the checkpoint's temporary files (open)

- **Found by:** An independent tester (a language model).
- **Symptom:** A merge of scratch files after `job.run` lacks the source's steps, or has NUL bytes in their place. The job exits with 0.
- **Cause:** An import removes the whole record of files, since the new program's inputs may differ. The temporary files are in that record.
- **Failed attempt:** The import kept the temporary files and restored them as a resume does. A second tester showed three new bugs,
  and the change was undone:
  - The restore marked the source's files as earlier copies. A source that was still running merged 14 of its 60 records, and exited with 0.
  - A cache file that the source had removed after `job.run` came back, so that a changed parameter had no effect.
  - A loop that only removes scratch files failed the job if they exceeded the size that a checkpoint saves.
- **Rejected:** Restoring only the directories that `tempfile` names. The third bug occurred in one, and one can hold a cache too.
  The record does not tell a part of a merge from a cache of the old parameters.
- **Tests:** `tests/stored/test_extension_temporary_files.py`. The cases of `test_new_steps_find_the_files_of_the_source` are expected to fail.
