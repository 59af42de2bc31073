# HID-62: a restore kept another process's results of `id`

- **Found by.** An independent tester (a language model).
- **Symptom.** `sums[id(field)]` started again after a resume, with exit code 0, or raised `KeyError`.
- **Cause.** The addresses were saved as numbers.
- **Fix.** Outside the state, an integer that equals the address of an object of the state or from step 0 is saved as a reference to it.
  The address of any other object is still a number.
- **Cost.** None.
- **Test.** "addresses as keys" in `tests/rank/test_native_objects.py`.
- **Failed attempt.** To translate the addresses of objects that steps create too. A tester found programs that use `id(self)` as a mere
  label, with copies in an array or on another rank, which a restore cannot translate. They became wrong or were stopped, so that was
  undone. Two of them also differ in most runs without the attempt, probably since a new process reuses addresses.
  `test_address_of_object_from_later_step_is_restored` is expected to fail.
