# CORE-33: `--restart-from` imported a checkpoint that was known to be incomplete

- **Found by:** An independent tester (a language model).
- **Symptom:** A live takeover had found a differing state, so every resume failed. An import finished with exit code 0 and other output.
- **Cause:** Only a coordinator of the same job read the log's permanent failure.
- **Fix:** The import is refused with that failure's message, unless it has `--ignore-divergence`.
- **Cost:** A corrected program needs that option too, for its first start.
- **Test:** `tests/stored/test_diverged_source.py`
