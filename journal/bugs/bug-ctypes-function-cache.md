# A step's first call of a C function stopped the job

- **Found by:** The test suite.
- **Symptom:** "steps change `libc.printf`" after a restore. The fix of PY-17 caused it.
- **Cause:** `ctypes.CDLL` caches its functions as attributes, which counted as unsavable variables.
- **Fix:** The search does not enter the objects of `ctypes`.
- **Cost:** None.
- **Test:** `tests/end_to_end/test_output.py`
