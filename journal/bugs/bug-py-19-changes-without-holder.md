# PY-19: changes that no holder saw

- **Found by.** An independent tester (a language model).
- **Symptom.** Object arrays, new masks, xarray's attributes, datasets with lazy coordinates, late imports and computed names lost their
  changes.
- **Cause.** Nothing tracked them, and a global was tracked only if the source read it by name.
- **Fix.** Each is tracked now, as are queues and buffering log handlers. Every global is, unless it only decides when the process sleeps or
  is signalled. New references are followed last, so older checkpoints keep their labels.
- **Cost.** Imports in steps pass through one more finder.
- **Test.** `test_own_module_imported_after_step_zero`, `test_dataset_with_lazy_coordinate_outside_state`, and the table `SAVED` in
  `tests/rank/test_outside_variables.py`.
