# K1: the native memory of a wheel was lost

- **Found by.** The project's own records.
- **Symptom.** After a reclaim, a `boost_histogram.Histogram`, a `bitarray` and an `xxhash` object gave wrong final files, with exit code 0.
- **Cause.** Nothing read them, and a rehearsal does not run the code after `job.run`.
- **Failed attempt.** To save every wheel's memory like that of the program's own libraries. All three were still wrong.
- **Fix.** An object's pickle, buffer or `hexdigest` shows whether it has changed. A checkpoint holds its buffer or its `__getstate__`, if
  that turns a copy of step 0's object into the present one. Otherwise the job stops with its name. An extension module that has no classes
  and no memory of the interpreter is saved like the program's own.
- **Still open.** An object that shows no content, is callable or can be closed, and the static data of a wheel that has classes or no
  symbols. Bytes that change there cannot be told from caches and free lists.
- **Cost.** Each checkpoint pickles such an object, several times if it has changed, and the rank keeps its pickle from step 0.
- **Test.** `test_memory_of_wheel_survives_reclaim` and `test_object_of_wheel_that_cannot_be_restored_stops_job_with_its_name`.
- **Second fix.** An independent tester (a language model) found two correct programs that this stopped. A `cvxopt.spmatrix` was scratch, so
  an unrestorable object whose items steps assign, and that keeps its size, is left to the rehearsal. Test:
  `test_object_of_wheel_that_steps_overwrite_does_not_stop_job`. Boost's buffer lacks the overflow bins, so its view with them is used.
  That was checked on a cluster. `test_overflow_bins_of_histogram_are_restored` uses a stub, since the project does not depend on Boost.
