# HID-22: a diverged live takeover could end the job without its hold

- **Found by.** A developer (a language model), from a test that failed under load.
- **Symptom.** The error said that the original rank's state was saved, but the newest checkpoint was an earlier one.
- **Cause.** The standby loaded its own group's piece of the hold at once. Its error ended all ranks before a slower group had captured.
- **Fix.** A standby whose digest has differed loads the hold only after every group has captured it.
- **Failed attempt.** Waiting for the commit stalled, since the hold's copies wait for the standby's load.
- **Cost.** None.
- **Test.** `test_diverged_standby_ends_the_job_only_after_all_groups_have_captured`.
