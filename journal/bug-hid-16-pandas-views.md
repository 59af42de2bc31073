# HID-16: a restore froze a pandas object that wraps an array

- **Found by.** An independent tester (a language model).
- **Symptom.** `Series(u, copy=False)` from set-up kept the checkpoint's values, with exit code 0.
- **Cause.** A restore gave the object a copy of its data.
- **Fix.** An object on the memory of a tracked array is saved as its blocks, which become references to that array.
- **Cost.** Such an object is in every checkpoint. The code uses pandas' private blocks.
- **Test.** The case "pandas objects that share memory with arrays" in `tests/rank/test_outside_variables.py`.
