# FILE-203: `cp` of a file that another node had mapped gave stale bytes, and stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** The copies had old values, and the job stopped with "another group has written or mapped that file".
- **Cause:** `sendfile` and its kin read through the page cache, which counted as a mapping and flushed nobody's pages.
- **Fix:** Before each such call the other groups write their pages back, and the reader drops its own if that has changed the file. Only pages that a mapping reads count as an overlap.
- **Cost:** One call to the file's home for each such system call. Sessions have new fields with defaults.
- **Tests:** `test_calls_after_another_nodes_change_equal_mpiexec`
