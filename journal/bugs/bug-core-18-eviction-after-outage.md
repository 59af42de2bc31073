# CORE-18: a short store outage got a healthy node evicted

- **Found by:** An independent tester (a language model).
- **Symptom:** A restore or a flush started over 25 s after the store had returned.
- **Cause:** A request's failures counted for the whole of its long, successful retry. The fix of CORE-7 introduced this.
- **Fix:** They stop counting once an attempt lasts twice as long as any that failed.
- **Cost:** None.
- **Test:** `test_long_attempt_after_short_failures_does_not_count_as_failing`
