# K19: on S3 a late completion can restore a removed file (open)

- **Found by:** The project's own records.
- **Symptom:** A stale publisher's first upload of a file completes after the fence has aborted it and the final publication has deleted the
  file. Only a mock shows it. MinIO restored no file in 667 races of a completion with a fence and a delete, of which the completion won 147.
- **Cause:** The key is absent both before the upload and after the delete, so no condition on the key separates the two states. If a
  service confirms an abort and still completes the upload at any later time, no client can prevent it.
- **Fix:** In part. The last listing of `output/` deletes a removed file again. A completion after that listing still restores it.
- **Failed attempt:** To create an empty object first, so that every completion has `If-Match`. The test below then passed, but no fence
  stops that first write: a writer that was suspended before it restored the file as an empty one, on a service that orders aborts too.
- **Cost:** None.
- **Tests:** `test_removed_file_that_a_late_write_restores_is_deleted_again`. `test_unstoppable_completion_does_not_restore_a_removed_file`
  is expected to fail.
