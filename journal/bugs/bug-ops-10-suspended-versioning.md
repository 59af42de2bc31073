# OPS-10: deletion left old versions in a bucket with suspended versioning

- **Found by:** An independent tester (a language model).
- **Symptom:** `clean --delete-job` reported success, and the versions stayed billed.
- **Cause:** Versioning was inferred from the reply to a write, which has no version in such a bucket.
- **Fix:** The deletion of a prefix asks for the bucket's versioning status.
- **Cost:** One request per process.
- **Test:** `test_deletion_frees_versions_after_versioning_is_suspended`
