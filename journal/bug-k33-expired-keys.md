# K33: expired S3 keys are retried without end (open)

- **Found by:** The project's own records.
- **Symptom:** A job that nobody watches keeps its machines, reports the error and never ends.
- **Cause:** A running job retries every rejected request.
- **Fix:** None, and none was tried. Without the store no outcome can be recorded, and an exit would lose the commits in memory.
  A credentials file that appears later lets the job finish.
- **Tests:** `tests/store/test_expired_keys.py`, of which one is expected to fail.
