# RANK-108 and KB-11: an ignored or dropped signal gave another thread `EINTR` or a short count

RANK-108 was found by an independent tester (a language model): after a takeover, 244 to 326 of 2,000 writes beside exiting children were short. KB-11 was the recorded case of a signal from outside.

- Cause: One thread dequeued the signal that had woken another, which then had no stop. A time window of 1 s covered only signals from outside.
- Fix: A process with threads has an exit stop in each call that can end early, always. [The design and its costs](../thread-filter.md).
- Test: `tests/tracing/test_threads.py`.
- Remains: A Unix socket that only another process has connected is not watched. `test_socket_that_a_child_has_connected_is_watched` is expected to fail.
