# CORE-2: a detected divergence was forgotten

- **Found by:** An independent tester (a language model). The variant with a released hold was found by reading.
- **Symptom:** A live takeover found a differing digest, and the coordinator was reclaimed during the last flush. The
  job resumed, and finished with wrong files and exit code 0.
- **Cause:** The outcome existed only in the coordinator's memory until the flush ended. A shadow also reported its
  difference only when it loaded the same hold, and nothing kept a manual resume from continuing.
- **Fix:** A `failure` record is appended at once, and all nodes repeat it. A node reports a divergence or a differing
  digest even after the instance is gone. A live takeover's divergence stays in the log, and fails each resume without
  `--ignore-divergence`. `tideover check` reports a finish after a divergence.
- **Cost:** One more record kind. After the loss of all nodes during a failure's flush, the next run reports that
  failure before a further one can resume.
- **Tests:** `tests/faults/test_job_end.py`, `tests/simulation/test_job_end.py`
