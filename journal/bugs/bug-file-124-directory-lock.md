# FILE-124: `flock` on a directory excluded nobody on other nodes

- **Found by:** An independent tester (a language model).
- **Symptom:** Two ranks held an exclusive lock on the launch directory.
- **Cause:** FUSE sends no lock request for a directory.
- **Fix:** The tracer turns the call into an `ioctl`, and the server keeps the lock as it does a file's.
- **Cost:** A stop for each `flock`. A directory lock in a checkpoint of format version 3 excludes only its own node until it is taken again.
- **Tests:** `test_concurrent_calls_have_one_order_through_faults`, `test_calls_after_another_nodes_change_equal_mpiexec`, `test_directories_and_their_locks_equal_mpiexec_through_faults`
