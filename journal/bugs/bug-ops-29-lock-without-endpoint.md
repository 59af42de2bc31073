# OPS-29: equal locations on two S3 services shared the launcher's lock

- **Found by:** An independent tester (a language model).
- **Symptom:** Of two launchers on one machine with the same bucket, prefix and job name but different endpoints, the second exited with
  "already running".
- **Cause:** `lock_job` hashed only the location.
- **Fix:** It hashes the endpoint too, from the environment or the profile.
- **Wrong guess:** This fix was first rejected, since two addresses of one service get two locks. But that is the case of two machines,
  which the job's creation and its lease in the store decide.
- **Test:** `test_equal_locations_of_two_services_have_separate_locks`
