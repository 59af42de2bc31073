# A replica on disk counted before it was synced

- **Found by:** An independent tester (a language model). It was a lead from reading.
- **Symptom:** With an injected `fdatasync` error, the copy was still reported as held.
- **Cause:** Without direct I/O, a write's error appears only at writeback.
- **Fix:** A fetch syncs its files before it reports the bundle. A node's own capture into a file is still not synced.
- **Cost:** One `fdatasync` per piece on disk.
- **Tests:** `test_replica_with_a_deferred_write_error_is_not_reported_as_held`
