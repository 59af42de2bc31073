# HID-40: objects of the standard library that steps change

- **Found by.** A developer's sample of 28 new programs with hidden state.
- **Symptom.** After a restore, an SQLite database in memory, a context variable, a `sched.scheduler` and the globals of a script from
  `runpy.run_path` had step 0's content, with exit code 0. An `ElementTree` that steps extend stopped the job after its reclaim, and an
  array of `StringDType` crashed the restoring rank.
- **Cause.** No holder read their content. `numpy.fromiter` crashes on `StringDType`.
- **Fix.** They are saved. The scheduler's queue is seen, and stops the job by name.
- **Cost.** Each checkpoint serialises a database in memory to compare it. A restore commits the changes of its open transaction.
- **Test.** Their cases in `SAVED` of `tests/rank/test_outside_variables.py`, `test_globals_of_a_script_that_runpy_has_loaded` and
  `test_scheduler_of_the_standard_library`.
- **Second fix.** An independent tester found more. A `SimpleQueue` and a handler's `setStream` are saved. A compressor stops the job
  (HID-60), and so do a cursor from which steps fetch rows without a query, and an open transaction that a later step may roll back.
  The counters of `cache_info()` are saved. Tests: `tests/rank/test_unsaved_objects.py` and `tests/rank/test_native_objects.py`.
