# K27: a harmless wildcard stopped the job

- **Found by:** The project's own records.
- **Symptom:** Under images, `rm -f old_*` stopped the job once another rank had written any file. So did two ranks that
  read one file through their own links to a directory.
- **Cause:** System calls do not show a pattern, and a file behind a link counted as written.
- **Fix:** A plain shell command's wildcards are read from its command line; any other listing still matches every name.
  Links are resolved before accesses are compared. A write outside the directory still stops the job, since it cannot
  roll back.
- **Cost:** None.
- **Tests:** `test_wildcard_that_matches_no_foreign_file_is_allowed`,
  `test_ranks_may_read_one_file_through_their_own_links`
