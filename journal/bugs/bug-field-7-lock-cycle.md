# FIELD-7: a cycle of POSIX locks hung without a diagnosis

- **Found by:** An independent tester (a language model).
- **Symptom:** Two ranks that lock in opposite orders, or both upgrade a read lock, never ended. Linux returns `EDEADLK`.
- **Cause:** A wait for a lock polled the file's home, and no group knew of it.
- **Fix:** Each group records its waits. A waiter that holds a lock follows the holders' waits across the groups, and the newest wait of a cycle fails with `EDEADLK` (`filesystem/lock_cycles.py`).
  FUSE sends `F_OFD_SETLKW` like `F_SETLKW`, so the tracer announces it: Linux checks only the locks of processes.
- **Cost:** Further calls between file servers in each poll of a waiter that holds a lock, and one request for each `F_OFD_SETLKW`.
- **Tests:** `tests/filesystem/test_lock_cycles.py`
