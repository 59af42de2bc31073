# NODE-8: a full cache disk got a healthy node evicted

- **Found by:** An independent tester (a language model).
- **Symptom:** A node without a free inode had its partner evicted for a failing link.
- **Cause:** The `OSError` of creating a cache file counted as an unreachable peer.
- **Fix:** Every error of an allocation is a `CacheError`, which is reported as a refusal.
- **Cost:** None.
- **Tests:** `test_full_cache_disk_does_not_evict_healthy_nodes`
