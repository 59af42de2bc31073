# OPS-29: equal locations on two S3 services share the launcher's lock

Found by an independent tester (a language model). Open.

- **Symptom.** Of two launchers on one machine with the same bucket, prefix and job name but different endpoints, the second exits with
  "already running". Nothing is changed.
- **Cause.** `lock_job` hashes only the location.
- **Rejected.** To hash the endpoint. Two addresses of one service would then get two locks, and no lease exists before the job does.
- **Test.** `test_equal_locations_of_two_services_have_separate_locks` (expected to fail).
