# CORE-24: a job whose disks were all too small replaced its nodes without end

- **Found by:** An independent tester (a language model).
- **Symptom:** With two nodes and slow replacements the job never failed.
- **Cause:** Since the fix of CORE-20 the last node is evicted too. It had no successor, so the count of attempts ended with it.
- **Fix:** It appends an `eviction` record with the counts before it exits. A resume after an outcome clears them.
- **Cost:** A further kind of record.
- **Test:** `test_repeated_disk_error_fails_the_job_although_every_node_is_evicted`
