# Lowercase `allreduce` dropped a NaN

- **Found by:** An independent tester (a language model).
- **Symptom:** `MAX` and `MIN` lost the NaN of any rank but the first, against the manual.
- **Cause:** Python's `max` keeps its first operand.
- **Fix:** A NaN in either operand is the result.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_maximum_and_minimum_of_objects_keep_nan_of_any_rank`
