# KB-33, KB-34: a handler of SIGALRM stood for a timer

- **Found by:** An independent tester (a language model).
- **Symptom:** A rank that waited for a child which only an unhandled `alarm` ends was stopped as deadlocked (KB-33). A real deadlock hung beside a further thread and a handler of SIGALRM, a timer or an active helper (KB-34).
- **Cause:** procfs does not show the timer of `alarm` and `setitimer`.
- **Fix:** The tracer observes both calls, and a restore tells it the saved value (`tracing/alarms.py`). A handler no longer counts.
- **What remains of KB-34:** Beside an armed timer, or a thread or child that runs or sleeps, a deadlock is still not diagnosed under `MPI_THREAD_MULTIPLE`. No exact verdict exists there:
  a thread that runs any computation and then sends the awaited message is deadlocked exactly if that computation does not halt.
  A wait on a socket inside the sandbox could be decided, and is not.
- **POSIX timers:** Any such timer used to hide a deadlock. The tracer now observes each `timer_settime`, so only one that is armed and sends a signal does. One with an absolute time or a CPU clock counts until it is disarmed.
- **Cost:** A ptrace stop at each `alarm`, and each `setitimer` of ITIMER_REAL, and two at each `timer_settime`.
  That call took 93, 194 and 216 µs, against 0.4 to 0.5 µs under bba3f8ca (measured: medians of 501 calls in 3 alternating runs, on 3 cores of a machine with a load of 90).
- **Tests:** `test_wait_for_a_child_that_only_an_alarm_ends_is_no_deadlock`, `test_only_the_real_deadlock_is_diagnosed[handler without a timer]`, `[POSIX timer that is not armed]`, `tests/tracing/test_alarms.py`
