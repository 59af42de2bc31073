# K28: one node's disk stopped the job

- **Found by:** The project's own records.
- **Symptom:** A replacement with a small disk failed the whole job.
- **Cause:** Every exception of a rank, and the capacity check, counted as the program's error.
- **Fix:** When a rank fails, its agent tries a write to its own directories and looks for ENOSPC, EDQUOT, EIO or
  `MemoryError` in the message. Such a node is evicted. The job fails only if a replacement is unlikely to help.
- **Cost:** An error that every node has can evict two rounds of nodes first.
- **Tests:** `test_replacement_with_small_disk_does_not_stop_job`
