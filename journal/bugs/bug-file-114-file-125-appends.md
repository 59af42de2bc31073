# FILE-114, FILE-125: appends interleaved, or overwrote another node's bytes

- **Found by:** An independent tester (a language model).
- **Symptom:** A `writev` of 301 small buffers was mixed with another node's (FILE-114). With `RWF_APPEND`, half of the lines were lost (FILE-125).
- **Cause:** The kernel splits a write after 256 pages, and no request shows `RWF_APPEND`.
- **Fix:** The tracer announces such an append, and the home locks the file's size until its last part. See [the design](../atomic-file-calls.md).
- **Cost:** A stop for each `pwritev2`, each vector of three or more buffers, and each write above 1,020 KiB. A takeover waits for the end of a running append.
- **Tests:** `test_concurrent_calls_have_one_order_through_faults`, `test_calls_after_another_nodes_change_equal_mpiexec`
