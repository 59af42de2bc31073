# HID-73: a `Rotation` made every rank spin after step 0

- **Found by.** An independent tester (a language model).
- **Symptom.** The job hung without any fault.
- **Cause.** `find_base` follows `base`, and an array of Cython is its own.
- **Fix.** It ends at such an object.
- **Cost.** None.
- **Test.** "rotation" in `tests/rank/test_step_objects.py`.
