# OPS-220: a new `--keep` reset `--keep-interval`

- **Found by:** An independent tester (a language model).
- **Symptom:** After a resume with only a higher `--keep`, the next flushes replaced the whole kept history.
- **Cause:** The new policy replaced the recorded one, with an interval of 0.
- **Fix:** A policy without an interval changes only the count.
- **Cost:** To end the spacing, give a short interval.
- **Tests:** `test_new_keep_count_without_an_interval_keeps_the_interval`
