# HID-85: shared memory and a manager's containers were not saved

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim a `multiprocessing.Value`, `Array` or `Event`, an array on `SharedMemory` or an anonymous `mmap`, a `Manager`'s
  container and an `asyncio.Queue` had their content from step 0. A frame counter made later snapshots overwrite earlier ones, with exit code 0.
- **Cause.** The search skipped every mapping, and all objects of `multiprocessing` and `asyncio`.
- **Fix.** Each has a holder, which is read and written once the workers wait. A mapping is saved as a whole, unless the state covers it.
- **Cost.** Each checkpoint hashes writable anonymous mappings and segments, and copies the other objects to compare them.
- **Test.** `test_shared_object_is_restored` in `tests/rank/test_shared_objects.py`.
- **Still open.** A segment that the rank has only attached may belong to another rank or program, so a restore must not write it. A
  `Semaphore`'s count and a class that the program registers with a manager are not saved either; no fix was attempted. Test:
  `test_other_shared_object_is_restored`.
- **Regression, fixed.** An independent tester (a language model) found that a `ctypes` object without a `__dict__` failed the job. Test:
  `test_structure_without_dictionary_is_accepted`.
- **Regression, now a stop.** That tester also found wrong output: a restored `Event` woke the replacement's copy of a worker that a step had
  ended, which wrote its file again. A checkpoint now stops the job if a worker has ended since step 0 and a shared object has changed. Killing
  the copy was rejected without a trial, since it may hold a lock, and `Event.set` blocks on a killed waiter. Omitting the event would be
  silently wrong if a step reads it. Test: `test_restore_does_not_wake_worker_that_had_ended`, of which one case is expected to fail.
- **Cost of the stops.** Such a program, and one that changes a manager's container that holds another proxy, ran before. The content of a
  proxy that only such a container holds is not saved.
  An independent tester (a language model) also showed that stop for a worker that fills an array and returns, and for one that the last step ends.
