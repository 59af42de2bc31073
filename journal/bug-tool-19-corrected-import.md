# TOOL-19: a corrected `--restart-from` job failed with a false difference

- **Found by:** An independent tester (a language model).
- **Symptom:** An imported job ran some steps and failed before it saved one. With the corrected program it stopped for "a different state".
- **Cause:** The wrong program's step digests stayed in the store, and so did the patterns of its searches.
- **Fix:** Both are deleted at each start of such a job, since a corrected parameter file leaves its identity unchanged.
- **Still open:** `logs` shows the wrong program's lines of the repeated steps. No fix was tried.
- **Cost:** None.
- **Test:** `tests/stored/test_corrected_import.py`, whose test of `logs` is expected to fail
