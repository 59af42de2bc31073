# HID-64: a restore reverted what a step had assigned to an array in place

- **Found by.** An independent tester (a language model).
- **Symptom.** The shape of a view, `dtype.names` and the unit of astropy's `Quantity` were those of step 0, with exit code 0.
- **Cause.** Only the items and the shape of an array that owns its memory were saved.
- **Fix.** They are saved (`rank/outside/array_layouts.py`).
- **Cost.** One holder for each view and structured array.
- **Test.** "layout of arrays" in `tests/rank/test_native_objects.py`.
