# HID-16: a restore froze a pandas object that wraps an array

- **Found by.** An independent tester (a language model).
- **Symptom.** `Series(u, copy=False)` kept the checkpoint's values, with exit code 0.
- **Cause.** A restore gave the object a copy of its data.
- **Fix.** An object on the memory of a tracked array is saved as its blocks, which become references to that array.
- **Failed attempt.** Saving each such object in every checkpoint refused a constant table with a column that no checkpoint can hold.
- **Cost.** The code uses pandas' private blocks.
- **Test.** The case "pandas objects that share memory with arrays", and the two on a constant frame and a step's series, in
  `tests/rank/test_outside_variables.py`.
