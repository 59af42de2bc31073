# FIELD-7: a cycle of POSIX locks hung without a diagnosis

- **Found by:** An independent tester (a language model).
- **Symptom:** Two ranks that lock in opposite orders, or both upgrade a read lock, never ended. Linux returns `EDEADLK`.
- **Cause:** A wait for a lock polled the file's home, and no group knew of it.
- **Fix:** Each group records its waits. A waiter that holds a lock follows the holders' waits across the groups, and the newest wait of a cycle fails with `EDEADLK` (`filesystem/lock_cycles.py`).
  FUSE sends `F_OFD_SETLKW` like `F_SETLKW`, so the tracer announces it: Linux checks only the locks of processes.
  Any other deadlock on locks of the job's files (`flock`, open-file locks, or a holder that waits in MPI) stops the job by name. That needs a fresh conflict for every wait, and every thread of every group
  asleep with a constant number of context switches, since any thread may release a lock. Counting a lock wait like an MPI wait would have failed a program whose holder is a background thread.
- **Cost:** Further calls between file servers in each poll of a waiter that holds a lock, and one request for each `F_OFD_SETLKW`.
- **Tests:** `tests/filesystem/test_lock_cycles.py`, `test_wait_for_a_lock_is_a_deadlock_only_if_no_thread_can_release_it`
