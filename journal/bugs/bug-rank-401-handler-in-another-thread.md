# RANK-401: a signal's handler ran in another thread than on Linux

Found by an independent tester (a language model), as a regression of the [second filter](../thread-filter.md). Beside a thread that wrote, 103 of 368 `SIGALRM` handlers ran in that thread
(0 of 300 under bba3f8ca), so the main thread's `nanosleep` and `read` went on. A Python program with an interval timer and a socket thread hung.

- Cause: Linux prefers the main thread, or for `SIGCHLD` the child's parent thread. But it skips a thread in a ptrace stop, and each thread that leaves a stop looks at the shared queue. Each `read` and `write` now has a stop.
- Fix: If the preferred thread has the signal unblocked, the tracer drops it in the other thread, and queues it for the preferred one. Only a negative `si_code` can be sent, so `si_errno` carries the original one until the delivery or a capture.
- Not built: Holding a stopped thread while the shared queue has a signal misses one that arrives before the resumed thread runs, and one that finds the main thread in a stop.
- Test: `test_handler_runs_in_the_thread_that_linux_chooses`
- `sigqueue`: Its `siginfo_t` equals that of `pthread_sigqueue`. So the tracer now sees both calls, and passes on the signals of each number that a process has never had for one thread. That costs `pthread_sigqueue` a stop.
- Remains: A number that both calls use. `SIGIO` does not show its descriptor, whose owner may be one thread. For POSIX timers Linux itself prefers the running thread, so no program can rely on another.
  If the preferred thread blocks the signal in the microseconds between the check and the queueing, it gets the signal when it unblocks it.
- Expected failure: `test_input_signal_is_handled_by_the_main_thread`
