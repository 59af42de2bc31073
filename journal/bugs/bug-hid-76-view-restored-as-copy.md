# HID-76: a step's view of an array of the state became a copy

- **Found by.** An independent tester (a language model).
- **Symptom.** After `state["t"] = values.reshape(8, 4); surface = state["t"][0]` and a restore, `surface` no longer changed, with exit code
  0. So did a record of a structured array.
- **Cause.** A view was saved as such only if its contiguous base was itself in the state, or from step 0.
- **Fix.** It is also saved relative to any array of the state that covers it.
- **Cost.** For an array with gaps, one pass over a mask of its size for each view.
- **Test.** The cases "view of" and "record of an array" in `tests/rank/test_step_objects.py`.
- **Arrays of objects** were excluded at first, since a restore builds them item by item and may change their strides. Such a view now has
  its array's saved strides, from which a restore maps it. If no strides give the same items, the job stops. A checkpoint holds the whole
  array of such a view. Tests: `test_view_of_array_of_objects_is_restored` and `test_view_of_objects_from_setup_is_restored`.
