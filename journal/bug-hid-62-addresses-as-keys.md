# HID-62: a restore kept another process's results of `id`

- **Found by.** An independent tester (a language model).
- **Symptom.** `sums[id(field)]` started again after a resume, with exit code 0, or raised `KeyError`.
- **Cause.** The addresses were saved as numbers.
- **Fix.** Outside the state, an integer that equals the address of an object of the state or from step 0 is saved as a reference to it.
  The address of any other object is still a number.
- **Cost.** None.
- **Test.** "addresses as keys" in `tests/rank/test_native_objects.py`.
- **Second fix.** If a number equals the address of an object that a step has created and that the checkpoint holds, the variables are
  encoded again with a reference in its place. An item of step 0 whose key is an address is named by its index. Tests:
  `test_address_of_object_from_later_step_is_restored` and "objects that hold their own addresses".
