# STORE-21: one corrupt download of step digests failed every later resume

- **Found by:** An independent tester (a language model).
- **Symptom:** An inverted bit counted as a divergence, which was then stored.
- **Cause:** The object had no checksum, and one read decided.
- **Fix:** It has a checksum, and a failed read is repeated. An object that stays corrupt counts as absent.
- **Cost:** 16 bytes.
- **Test:** `test_corrupt_download_of_step_digests_is_no_divergence`
