# OPS-17: `check` reported a violation after a launcher was killed in a failed job's flush

- **Found by:** An independent tester (a language model).
- **Symptom:** "The job stopped despite the failure", and `logs` lacked the failed step's new lines.
- **Cause:** The resume closed the abandoned run as stopped.
- **Fix:** It closes it with the recorded failure. A waiting `stop` ignores that record, as it does the other.
- **Cost:** None.
- **Test:** `test_check_accepts_a_resume_after_a_kill_during_the_flush_of_a_failed_job`
