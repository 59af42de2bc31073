# PY-15: an xarray wrapper became a frozen copy

- **Found by.** An independent tester (a language model).
- **Symptom.** Every snapshot after a reclaim was wrong.
- **Cause.** The dataset was saved by value, with the state's array in it.
- **Fix.** Its parts, and those of masked arrays and sparse matrices, are saved one by one, so references survive.
- **Cost.** None.
- **Test.** `test_dataset_that_wraps_state_array_keeps_aliasing`.
