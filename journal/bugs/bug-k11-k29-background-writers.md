# Background writers were given up after 30 s, or never awaited

Found in the project's own records.

- **Symptom.** Output was lost from a daemon thread whose code had no name like `write`, from any worker that was once busy for 30 s, and from a process left at the exit. Links to outside files were dropped (K11). A slow writer failed the job, and a process left in the directory was awaited for ever (K29).
- **Cause.** Writers were recognised by names, and a timeout ended the wait either way.
- **Fix.** Every daemon that runs the program's code is awaited, except a timer from set-up. The wait lasts while CPU time is used, and otherwise ends in an error. A left process is awaited likewise, up to an hour. A link's outside target of up to 64 MiB is copied.
- **Later fix.** A daemon that polls a container is awaited until it has slept three times without a write, so each checkpoint of such a program takes two more of its periods. At first that included a monitor with its own window of samples (found by an independent tester).
- **Flags and counters.** A daemon is awaited likewise if its code has a condition and names a path or an open file in the output directory, or native code. Awaiting every daemon was rejected: a memory monitor would add two of its periods to each checkpoint. A watchdog that may write a warning still did (found by an independent tester), so the code must also name a container, an object or a `global` variable. At first that omitted modules, classes and `argparse.Namespace`.
- **Watchdogs.** One with a stop event still had that cost. A thread is no longer awaited while its position and the values that its code names equal those with which it was found idle. Ignoring events was rejected, since one can hold a request. A thread that reads an array or a changing variable still delays each checkpoint.
- **Regression,** found by an independent tester: a thread that drained a pipe counted as idle, and lost lines. One that reads or tests a file is always awaited now.
- **Loggers** with a file in the output directory now count as output, and source that cannot be parsed as having a condition.
- **Not tried.** A timeout of over 10 s, for longer periods: every checkpoint within a notice would wait as long. An idle worker process with threads that runs in the output directory stops the job; an independent tester found that too late for an attempt.
- **Cost.** A daemon that polls with `sleep` and writes output, or an endless process that a step starts, now stops the job. At first a monitor thread of step 0 and a heartbeat did too (found by an independent tester). Still missed: a polling daemon that writes only through native code or an open file with a period of over 3 s, like a heartbeat, and a left process that sleeps over 30 s before it writes to a path that only its memory holds.
- **Test.** `tests/output/test_background_writers.py`, where `test_endless_daemon_is_an_error_unless_it_is_a_timer` replaces a test that asserted the bug; `tests/node/test_remaining_processes.py`; `test_k11_*`.
