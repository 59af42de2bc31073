# HID-61: a rebound field of a jitclass was not saved

- **Found by.** An independent tester (a language model).
- **Symptom.** A field that a method had set to a new typed list, a new instance or `None` had step 0's value after a restore, with exit code 0.
- **Cause.** numba wraps its data anew at each access, so only fields with plain values were compared.
- **Fix.** Instances, containers and allocations from step 0 are recognised by their addresses, and saved as references. All others are saved
  by value. An array is saved as a view of its allocation, which also ends numba's part of HID-44.
- **Cost.** Those objects from step 0 stay in memory.
- **Test.** "rebound fields of a jitclass" in `tests/rank/test_native_objects.py`, and `test_view_of_level_that_jitclass_swaps_is_restored`.
