# TOOL-19: a corrected `--restart-from` job failed with a false difference

- **Found by:** An independent tester (a language model).
- **Symptom:** An imported job ran some steps and failed before it saved one. With the corrected program it stopped for "a different state".
- **Cause:** The wrong program's step digests stayed in the store, and so did the patterns of its searches.
- **Fix:** Both are deleted before the log names the corrected program.
- **Cost:** None.
- **Test:** `tests/stored/test_corrected_import.py`
