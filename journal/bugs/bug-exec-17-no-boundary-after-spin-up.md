# EXEC-17: a model without boundaries ran unprotected

- **Found by:** An independent tester (a language model).
- **Symptom:** After its first 5 minutes, a model with a request pending in every collective was never saved, and nothing said so.
- **Cause:** The timeout covered only the first period, and each collective counted as progress for `--step-timeout`.
- **Fix:** The job stops once collectives without a boundary have lasted for half of `--max-loss`, at any time in the run.
- **Rejected:** A timer that counts any MPI call as activity. It would stop a model that polls while the job waits for capacity.
- **Cost:** A model with a later phase of that length now needs a larger `--max-loss`.
- **Test:** `tests/compiled/test_boundaries.py`, `test_request_that_is_always_pending_after_spin_up_stops_the_job`
