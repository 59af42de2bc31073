# FILE-105: SIGBUS on a mapping of a file that another node had extended

- **Found by:** An independent tester (a language model).
- **Symptom:** All ranks mapped an empty file, one wrote it, and another crashed.
- **Cause:** A group registered with the file's home at its first page read, but the kernel refuses a fault beyond its size without one.
- **Fix:** The tracer registers the group at `mmap`.
- **Cost:** One more request for each `mmap` of a shared file.
- **Tests:** `test_calls_after_another_nodes_change_equal_mpiexec`
