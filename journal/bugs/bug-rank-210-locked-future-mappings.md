# RANK-210: after `mlockall(MCL_FUTURE)` each capture crashed the supervisor

Found by an independent tester (a language model). With the default limit of 8 MiB, the `mmap` of the control area failed with `EAGAIN`.

- Cause: The runtime's mappings in a rank counted against `RLIMIT_MEMLOCK`. A restore also dropped the flag.
- Fix: The tracer removes the flag from the call, whose result stays the same. Suspending it around the runtime's mappings is impossible: the kernel clears it only by locking or unlocking all mappings, and the engine maps memory at any time.
- Test: `test_process_that_locks_its_future_mappings_is_captured`.
- The tracer [locks the program's later mappings itself](bug-rank-402-future-mappings-not-locked.md).
