# A deleted job's node overwrote its successor's output (NODE-5, STORE-4)

Found by an independent tester (a language model).

- **Symptom.** An agent that was suspended in its final publication replaced the files of the next job.
- **Cause.** Final writes had no guard, and receipts and claims no job id.
- **Fix.** Final writes are staged and guarded by the job and the output commit. A fence spares only the writes of its own commit, since groups would otherwise abort each other. On S3 a small file that exists gets a conditional PUT, because a multipart upload could restore an old ETag.
- **Cost.** About nine requests for a new final file on S3, instead of one (counted, not timed). A delete is guarded but cannot be fenced.
- **Test.** `tests/output/test_publication_races.py` and `test_publisher.py`.
