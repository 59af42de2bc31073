# One `AccessDenied` from MinIO counted as a wrong permission

Found by CI, in one run of `test_writes_race_with_deletes_in_one_directory`.

- **Symptom.** A write failed with "Access Denied; check the AWS_* credentials", although they were right. A command or a starting node
  exits with 1 for that error. With four processes that write and delete in one directory, 17 of 14,611 writes failed.
- **Cause.** MinIO removes a key's empty directories at a deletion. Its `reliableMkdirAll` repeats a `mkdir` that races with that only once,
  and `renameAll` reports the second `ENOENT` as a denial. The client took every 403 as permanent.
- **Fix.** A write that gets `AccessDenied` is sent up to seven times. The same load then had no denial in 35,769 writes.
  One of its 5,862 multipart uploads ended with `InvalidPart`, since MinIO cannot repeat a completion that has failed. That is an ordinary
  `StoreError`, after which a node repeats the upload.
- **Cost.** A real denial of a write is reported 0.8 s later.
- **Test.** `tests/store/test_denied_writes.py`. The test that found it is unchanged.
