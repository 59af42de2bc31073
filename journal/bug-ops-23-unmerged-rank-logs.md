# OPS-23: the ranks' logs are never merged (open)

- **Found by:** An independent tester (a language model), as a lead.
- **Symptom:** A rank 0 that prints each second leaves 432,000 objects in five days, and 64 agents that all print leave a projected 9 million. That can exhaust a quota of files.
- **Measurement:** With 432,000 batches on a busy machine, `logs` took 66 s and 204 MB from a tmpfs. Through the file server nothing timed out: `logs` took 480 s, `clean --delete-job` 368 s, `logs --since 1h` 4 s, and `status` and `clean` under 1 s. The job itself never lists the batches.
- **Cause:** A batch is immutable, and a follower knows what it has read by the batches' names.
- **Fix:** None, and none was tried. A merge that deletes batches during a read needs a new format with ranges, as the event log has. No data is lost, and `clean --logs-older-than` bounds the count.
- **Test:** `test_object_count_stays_below_the_flush_count`, expected to fail
