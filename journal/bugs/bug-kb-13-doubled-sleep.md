# KB-13: on AArch64 a checkpoint could double a relative sleep

Found by reading, during the port. This file covers only the sleep.

- Cause: The registers do not show whether a sleep has started, so its deadline counted from the first stop.
- Fix: On AArch64 the filter reports `nanosleep`, a relative `clock_nanosleep` and a timed `FUTEX_WAIT`, and the tracer takes the deadline at the entry, as for `epoll_wait`.
- Test: `test_relative_sleeps_are_reported_where_registers_do_not_show_an_interruption` checks the filter. The change has not run on AArch64.
- Cost: Two stops for each such sleep on AArch64. On x86-64 a sleep that asks for no remaining time can still last longer after a restore.
