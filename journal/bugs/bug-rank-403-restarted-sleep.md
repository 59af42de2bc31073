# RANK-403: a child's exit beside a sleeping thread stopped the job

Found by an independent tester (a language model). 100 threads each started a child and slept, beside one that wrote. No checkpoint could be taken in 2 of 2 runs, and in 1 of 2 under bba3f8ca.

- Cause: The ignored `SIGCHLD` woke the sleeping thread, and a sibling that left a stop dequeued it. The kernel continued the sleep as `restart_syscall`, which hides the call's number from a capture.
- Fix: Before the tracer reaps a process, which sends that signal, it interrupts the threads of a parent that has several. Each then has a stop with its own call.
- Not built: The preserved arguments do not identify the call (`sleep` and `poll(NULL, 0, t)` agree), and a stop in each timed `futex` would slow Python's threads down.
- Test: `test_exit_of_a_child_leaves_no_sleep_that_delays_a_capture`
- Cost: A stop for each thread of such a parent at each child's exit.
- Remains: An ignored signal of a timer or of `kill`, or one from outside, can still have that effect. The job then stops by name.
