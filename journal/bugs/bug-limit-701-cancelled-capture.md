# LIMIT-701: a rollback during a capture crashed a healthy group's file server

- **Found by:** An independent tester (a language model), once, after it had killed another node's socket holder.
- **Symptom:** A traceback with `'FileSystem' object has no attribute '_context'`, and a second start of that group's sandbox. The result was right.
- **Cause:** The rollback killed the sandbox just after it had measured its pieces. The cancelled capture got that reply, and asked for a snapshot of the files, which went to the next sandbox's server before its load.
- **Fix:** A cancelled capture asks for no snapshot, as it already asked for no images.
- **Test:** `test_cancelled_capture_asks_the_file_server_for_no_snapshot`
