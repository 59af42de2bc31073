# HIST-4: a revocation abandoned a complete flush

- **Found by:** An independent tester (a language model).
- **Symptom:** The job returned to step 0, although every bundle of the flush in progress was stored or held.
- **Cause:** A revocation considered only store commits.
- **Fix:** It falls back to the flush's commit if that is complete.
- **Cost:** None.
- **Tests:** `test_revocation_falls_back_to_flush_that_has_lost_no_bundle`
