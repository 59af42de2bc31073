# OPS-601: a partial upload kept the store full

- **Found by:** An independent tester (a language model).
- **Symptom:** A scratch file of 200 MiB in a store of 300 MiB left 99 MiB in `.tideover-staging/`. Nothing committed, and the job neither finished nor stopped. A final output that did not fit also blocked a stop's record.
- **Cause:** A shared upload outlives errors so that it can be continued, and the publication repeated the same commit without a bound.
- **Fix:** A writer deletes its uploads after `StoreFullError`. A running publication then gives up that commit, and still starts the collection of chunks.
  An upload is recorded when it is created, a resume deletes those of earlier runs, and a repeated correction of the final output continues its upload instead of creating another.
- **Test:** `tests/file_storage/test_publication_faults.py`.
- **Cost:** A full store discards an upload's progress, and each large file takes one more record. A stop still waits if the store has no room for the checkpoint itself, whose piece has up to 256 MiB of unstored chunks.
