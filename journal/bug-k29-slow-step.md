# K29: a slow step failed the job

- **Found by:** The project's own records.
- **Symptom:** A working step of over 10 minutes, or a merge of over an hour, failed three times and stopped the job.
- **Cause:** Each retry had the same timeout.
- **Fix:** In part. The default timeout doubles at each retry, and is at least twice the longest recent step. So a step
  may take 40 minutes and a merge 4 hours. Nothing tells a longer one from a rank that spins, so it needs
  `--step-timeout`.
- **Cost:** A rank that always hangs stops the job after 70 minutes instead of 30.
- **Tests:** `test_default_step_timeout_adapts_to_slow_step_or_merge`
