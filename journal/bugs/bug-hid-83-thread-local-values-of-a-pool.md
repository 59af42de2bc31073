# HID-83: the `threading.local` values of a pool's thread were not saved (open in part)

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim, a per-thread generator repeated its numbers, and a per-thread counter overwrote earlier files, with exit code 0.
- **Cause.** The search read only the main thread's attributes.
- **Fix.** After step 0, a task reads the attributes of the thread of each `ThreadPoolExecutor` with one worker. They are then saved like
  the main thread's.
- **Failed attempt.** Tracking a thread that has no attributes after step 0 stopped a correct program that opens a per-thread SQLite
  connection at its first later use.
- **Still open.** Such a thread, a subclass of `threading.local`, and any other thread. In a pool of several, the timing decides which
  thread runs a task. A stop for any change would refuse per-thread connections and work arrays.
- **Cost.** A program with a `threading.local` waits after step 0 for the tasks of each such pool, for up to 30 s. An unsavable attribute
  that a later step assigns is treated as in the main thread, and can stop the job.
- **Tests.** `tests/hidden_state/test_thread_local_values.py`, of which one is expected to fail.
