# HID-70: a rehearsal stopped `pool.map(os.system, ...)`

- **Found by.** An independent tester (a language model).
- **Symptom.** A correct program failed with a pickling error in a step that a rehearsal recorded. The same held for `subprocess.call`.
- **Cause.** The recording replaced those functions by objects that pickle cannot find by name.
- **Fix.** The wrapper of `os.system` has its name and module, and the functions of `subprocess` are no longer replaced.
- **Cost.** None.
- **Test.** `test_recorded_function_can_be_passed_to_pool`.
