# OPS-106, OPS-212: a suspended deletion deleted objects of the next job

- **Found by:** An independent tester (a language model).
- **Symptom:** After a suspended `clean`, a resume of the next job lacked chunks. After a suspended `clean --delete-job`, 540 of its 600 output files were gone.
- **Cause:** The check of the job id and the deletions were separate requests, and these keys have no job id.
- **Fix:** The creation of a job [fences earlier deletions](../fenced-deletions.md).
- **Cost:** See there.
- **Tests:** `tests/store/test_fenced_deletions.py`, on a directory, the file server and MinIO
