# RANK-701 and RANK-702: the deferred exit of a main thread hung an exec, and lost an exit code

- **Found by:** An independent tester (a language model). Both came with [FIELD-16's fix](bug-field-16-main-thread-exit.md), and bba3f8ca has neither.
- **Symptom:** If a thread called `exec` just as the main thread called `pthread_exit`, the supervisor spun for ever, and the job could not be stopped with a save (RANK-701; within 500 children in both runs).
  A process whose last thread called `exit(2)` with 5 had the exit code 0, so a failure passed for a success (RANK-702).
- **Cause:** The exec ends the main thread and takes over its id. The tracer took the new image's stops for those of its injected call. And a process has the status of its last thread, which was now always the main thread.
- **Fix:** An exec event ends any injected call, and discards the unhandled stops of the former main thread. The deferral reads memory through ptrace, and the thread itself clears its id with `FUTEX_WAKE_OP`, so neither can reach the new image.
  The `exit(2)` of the last other thread becomes an `exit_group(2)`.
- **Limit:** After a restore, the exit code is still lost if that call precedes the main thread's first stop.
- **Test:** `test_last_thread_decides_the_exit_code`
