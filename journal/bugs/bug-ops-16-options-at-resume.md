# OPS-16: a resume with a changed option refused all agents but the first

- **Found by:** An independent tester (a language model).
- **Symptom:** Later agents reported the old value as the running job's.
- **Cause:** They took the first agent's activity for the old run's, and did not read the options again.
- **Fix:** They read them again.
- **Cost:** None.
- **Test:** `test_agents_that_start_one_by_one_resume_with_another_option`
