# RANK-402: `mlockall(MCL_FUTURE)` succeeded and locked nothing

Found by an independent tester (a language model), in the fix of [RANK-210](bug-rank-210-locked-future-mappings.md).

- Cause: The tracer removed the flag, since the kernel would count the runtime's mappings against `RLIMIT_MEMLOCK`.
- Fix: The tracer keeps the flag, and an image holds it. A further seccomp filter reports that process's `mmap`, `brk` and `shmat`, and the tracer adds `MAP_LOCKED` or an `mlock2`.
- Test: `test_future_mappings_are_locked` compares with Linux, also at the limit.
- Cost: Each such call of that process and its children takes two stops or more.
