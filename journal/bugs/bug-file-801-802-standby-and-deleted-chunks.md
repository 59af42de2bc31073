# FILE-801, FILE-802: a standby misjudged a missing chunk

- **Found by:** an independent tester (a language model), in a review of [the chunk collector](../chunk-collection.md). No release had either bug.
- **Symptom:** FILE-801: a rank had privately mapped a file, which it replaced while a standby preloaded it from a slow store. Three healthy spares were evicted in a row.
  FILE-802, shown only by a test of the file server: the standby of a takeover crashed at a damaged chunk that another copy could repair.
- **Cause:** the read of a deleted chunk ended the load as a crash, which counts against the node. And a loaded checkpoint counted as retired whenever the log lacked it, as it does that of a takeover.
- **Fix:** such a crash of a standby is not counted. A loaded checkpoint is stale only if it also precedes the horizon.
- **Tests:** `tests/file_storage/test_chunk_collection.py` and `tests/protocol/test_failure_evidence.py`.
- **Cost:** a standby that is always too slow repeats its preload until the notice has no slack left.
