# CORE-22: stalled links evicted nodes without end

- **Found by:** A lead from reading the fix of CORE-10, reproduced in the simulator.
- **Symptom:** If the whole network dropped large packets, every replacement was evicted too, and the job never ended.
- **Cause:** These evictions counted as no failed attempt.
- **Fix:** The job fails after `--nodes` plus 3 of them with no new commit. A delegation carries the count; an election restarts it.
- **Cost:** A job stops, resumably, if such a fault lasts that long.
- **Test:** `test_job_fails_if_the_links_of_all_replacements_stall`
