# RANK-403: a child's exit beside a sleeping thread stopped the job

Found by an independent tester (a language model). 100 threads each started a child and slept, beside one that wrote. No checkpoint could be taken in 2 of 2 runs, and in 1 of 2 under bba3f8ca.

- Cause: The ignored `SIGCHLD` woke the sleeping thread, and a sibling that left a stop dequeued it. The kernel continued the sleep as `restart_syscall`, which hides the call's number from a capture.
- Fix: Before the tracer reaps a process, which sends that signal, it interrupts the threads of a parent that has several. Each then has a stop with its own call.
- Not built: The preserved arguments do not identify the call (`sleep` and `poll(NULL, 0, t)` agree), and a stop in each timed `futex` would slow Python's threads down.
- Test: `test_exit_of_a_child_leaves_no_sleep_that_delays_a_capture`
- Cost: A stop for each thread of such a parent at each child's exit.

## Other ignored signals

That of a timer or of `kill`, or one from outside, still had the effect.

- Fix: Only `nanosleep`, `clock_nanosleep`, `poll` and `futex` continue that way, and their second argument nearly identifies them: 0 for `clock_nanosleep`, an operation of waiting for `futex`, and any other for `poll`.
  The [second filter](../thread-filter.md) reports exactly the calls that break this rule, so the tracer has seen those. A capture identifies the others.
- Cost: In a process with threads, two stops in a raw `nanosleep` (musl, Go), a `poll` with a timeout and 0, 9, 128, 137, 256, 265, 384 or 393 entries, and a timed `FUTEX_WAIT` that is not private. glibc's sleeps and timed waits, and the engine's, have none.
- Test: `test_sleeps_that_the_kernel_has_restarted_are_saved`

## Cost of the stops

Measured in a rank with a second thread: the median of 501 calls that do not wait, in µs, in 3 alternating runs on 3 cores of a machine with a load of 90.

| Call | bba3f8ca | Now |
|---|---|---|
| Raw `nanosleep` of 0 ns, which includes the timer slack | 71 to 74 | 188 to 276 |
| glibc's `nanosleep` of 0 ns | 67 to 75 | 68 to 76 |
| `poll` of 9 entries with a timeout | 0.7 to 0.9 | 74 to 152 |
| `poll` of 8 entries with a timeout | 0.7 to 0.9 | 0.7 to 0.9 |
| Timed `FUTEX_WAIT` | 0.3 to 0.5 | 111 to 162 |
| Timed `FUTEX_WAIT_PRIVATE` | 0.3 to 0.4 | 0.3 |
