# FILE-202: a lock from `SEEK_END`, and `FIONREAD`, used a stale size

- **Found by:** An independent tester (a language model).
- **Symptom:** Two ranks both locked the last 10 bytes, and `FIONREAD` gave 0 for 100 bytes.
- **Cause:** The kernel computes both from its cached size.
- **Fix:** The tracer refreshes the size first.
- **Cost:** A stop for each `fcntl` on a lock, and each `FIONREAD`.
- **Tests:** `test_calls_after_another_nodes_change_equal_mpiexec`
