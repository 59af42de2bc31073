# HID-72: the best result so far was taken for a cache

- **Found by.** An independent tester (a language model).
- **Symptom.** With `if best is None or result.fun < best_cost`, a job ended with another optimum after a reclaim, with exit code 0.
- **Cause.** SciPy's results could not be saved, so a restore set `best` to `None`. The new `best_cost` then counted as a cache's new key,
  which excuses another value.
- **Fix.** SciPy's result classes are saved.
- **Cost.** None.
- **Test.** "best result" and "statistical result" in `tests/rank/test_step_objects.py`.
- **Second fix.** For any other unsavable value, a key that only the repeated block has changed no longer excuses another value (HID-43),
  and neither does a reset if the condition has an inequality. The job stops instead. Test: `test_unsavable_best_result_is_no_cache`. A
  condition that calls a function is not observed.
- **Failed attempt.** Observing a block with a key although the program resets its value stopped a correct cache, since a restore's `None`
  cannot be told from the program's. That was undone. Test: `test_cache_with_reset_and_tolerance_is_filled_again`.
