# NODE-12: a job that ended within seconds had no resume command

- **Found by:** CI, where `test_variable_that_is_no_option_is_not_stored` failed once.
- **Symptom:** `status` of a job that had failed, stopped or finished at once gave an empty `resume_command`.
- **Cause:** Only the periodic task wrote `status.json`, every 2 s. The job in CI had a coordinator for 1.2 s.
- **Fix:** The coordinator also writes it when the job ends.
- **Cost:** One write per job.
- **Test:** `test_job_that_fails_at_once_has_a_resume_command`
