# HID-15: objects that the search did not reach

- **Found by.** An independent tester (a language model).
- **Symptom.** Sums in the members of a set, in a result of `functools.cache` or in an array that is read-only between steps started again
  after a restore, with exit code 0.
- **Cause.** The search followed only the kinds of references that it listed, and skipped read-only arrays.
- **Fix.** It now ends with all references that the garbage collector knows, also through libraries' objects. Members without an order are
  sorted by content, so that each process gives them the same names. The entries of a cached function are saved, and so is an array's write flag.
- **Cost.** Checkpoints hash read-only arrays too, and hold the entries of caches that steps have filled.
- **Test.** The cases "members of sets", "results of cached functions", "objects behind wrappers" and "arrays that are read-only between
  steps" in `tests/rank/test_outside_variables.py`.
