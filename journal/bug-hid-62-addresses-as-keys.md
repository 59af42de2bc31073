# HID-62: a restore kept another process's results of `id`

- **Found by.** An independent tester (a language model).
- **Symptom.** `sums[id(field)]` started again after a resume, with exit code 0, or raised `KeyError`.
- **Cause.** The addresses were saved as numbers.
- **Fix.** Outside the state, an integer that equals the address of an object of the state or from step 0 is saved as a reference to it.
  The address of any other object is still a number.
- **Cost.** None.
- **Test.** "addresses as keys" in `tests/rank/test_native_objects.py`.
