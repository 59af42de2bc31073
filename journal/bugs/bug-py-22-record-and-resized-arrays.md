# PY-22: a record array or a resized array outside the state stopped the job

- **Found by.** An independent tester (a language model).
- **Symptom.** The first at a checkpoint, the second at its load.
- **Cause.** The record dtype was not made plain, and a restore required step 0's shape.
- **Fix.** Both are converted or resized.
- **Cost.** None.
- **Test.** The case "objects, masks, records and sizes of arrays" in `tests/rank/test_outside_variables.py`.
