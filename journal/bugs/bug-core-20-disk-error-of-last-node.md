# CORE-20: one node's disk error failed a small job

- **Found by:** The protocol's simulator.
- **Symptom:** The job failed if the faulty node was the only one left, or if the first commit's record was still being written.
- **Cause:** "Most nodes" counted the present ones, and "before any commit" ignored a pending record.
- **Fix:** It counts `--nodes`, and the pending record.
- **Cost:** None.
- **Test:** `test_disk_error_of_the_last_node_or_before_a_slow_first_record_fails_no_job`
