# CORE-5, CORE-6: `stop` hung after one more fault

- **Found by:** An independent tester (a language model).
- **Symptom:** `stop` never returned if the coordinator had no store access, or a link between two holders failed.
- **Cause:** Delegation and link failures were ignored once an outcome was decided.
- **Fix:** Both stay on until the outcome is recorded, and a delegation carries the last checkpoint attempt.
- **Cost:** None.
- **Tests:** `test_stop_ends_although_*` in `tests/faults/test_job_end.py`
