# KB-54, READ-6: the store kept every byte ever written

- **Found by:** a review of the ported tests, and an independent tester (a language model).
- **Symptom:** 0.6 MB, rewritten in 300 steps, left 53 MB. All chunks were in one directory.
- **Cause:** a chunk's key was its digest, so no deletion was safe while the job could write the same bytes again.
- **Fix:** a key has the epoch of its creation, which is also its directory, and the publishing node deletes what no kept checkpoint needs. See [the design](../chunk-collection.md).
- **Tests:** `test_chunk_collection.py` in `tests/simulation`, `tests/file_storage` and `tests/faults`.
- **Cost:** new keys in format 4, and a few listings for each publication. A reader of a running job's retired checkpoint can lose its files' bytes, and starts again.
