# Two releases worked on one job

Found by an independent tester (a language model).

- **Symptom.** A spare of the other release failed the job, deleted kept checkpoints or changed the seed.
- **Cause.** Both had format version 1 and the same handshake.
- **Fix.** Both versions are now 2. A resume upgrades `job.json`, unless nodes of an earlier release are alive. Commands accept the old handshake, so they can stop such a job.
- **Cost.** An upgraded job cannot return to its release. Upgrading one without an outcome waits 20 s.
- **Test.** `tests/compatibility/test_mixed_versions.py`.
