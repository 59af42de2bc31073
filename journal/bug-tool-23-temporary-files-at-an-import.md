# TOOL-23: `--restart-from` dropped the checkpoint's temporary files

- **Found by:** An independent tester (a language model).
- **Symptom:** A merge of scratch files after `job.run` lacked the source's steps, or had NUL bytes in their place. The job exited with 0.
- **Cause:** An import removed the whole record of files, since the new program's inputs may differ. The temporary files are in that record.
- **Fix:** The import keeps the temporary files and the record of steps' directories, and restores them as a resume does. A file that still
  has set-up's content is the new program's. A file that the piece only names is copied, not linked, so that the source's stays unchanged.
  If set-up creates another number of temporary paths, so that the pairing is uncertain, the job stops.
- **Failed attempt:** To treat every path of the source's set-up as an earlier copy stopped a program whose state names a file of step 0.
  A path that later steps have not changed is now left alone.
- **Cost:** An import has a resume's stops. One is the read of step 0's file through a directory's path in the state, which used to work
  while the source's directory existed. A directory of set-up that has a time in its name gets copies of the source's files.
- **Tests:** `tests/stored/test_extension_temporary_files.py`
