# TOOL-20: `--restart-from` restored a worker thread's unchanged arguments (open in part)

- **Found by.** An independent tester (a language model).
- **Symptom.** A thread that kept a sum used the source's step count in an extended job, with exit code 0.
- **Cause.** A thread's local variables are saved as one list, whose unchanged items were not recorded.
- **Fix.** The list is merged like any other: an item that no step has changed keeps the new program's value. A checkpoint from before
  this fix has no such record, and gives the source's values.
- **Still open.** Threads are matched by their order, so a new thread of the same function that starts earlier gets the other's variables.
  Nothing else identifies a thread in an edited program. An unchanged field of a `jitclass` instance keeps the source's value too, as
  in other objects of libraries. No fix was tried for either.
- **Tests.** `tests/stored/test_thread_locals.py`, of which one is expected to fail.
