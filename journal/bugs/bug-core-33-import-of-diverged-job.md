# CORE-33: `--restart-from` imported a checkpoint that was known to be incomplete

- **Found by:** An independent tester (a language model).
- **Symptom:** A live takeover had found a differing state, so every resume failed. An import finished with exit code 0 and other output.
- **Cause:** Only a coordinator of the same job read the log's permanent failure.
- **Fix:** The import is refused with that failure's message, unless it has `--ignore-divergence`.
- **Failed attempts:** At first only a live takeover's difference was permanent. A second tester showed that a plain resume got past
  one that a rehearsal or a restore's comparison had found, and finished with wrong output. Those are permanent too now.
- **Cost:** A corrected program needs that option too, and so does a job that a rehearsal has stopped by mistake.
- **Test:** `tests/stored/test_diverged_source.py`
