# OPS-23: the ranks' logs were never merged

- **Found by:** An independent tester (a language model), as a lead.
- **Symptom:** A rank 0 that prints each second left 432,000 objects in five days, and 64 agents that all print a projected 9 million. That can exhaust a quota of files. With 432,000 batches, `logs` took 480 s through the file server.
- **Cause:** A batch is immutable, and a follower knows what it has read by the batches' names.
- **Fix:** Each writer merges its own batches of 15 minutes into one object that keeps their names, so no writers coordinate and a follower repeats nothing. It then deletes two batches with each new one. A reader that finds a batch gone lists again.
- **Cost:** Each line is uploaded twice, and each write of a log is followed by up to two deletions. A writer that exits leaves up to 15 minutes of batches unmerged.
- **Test:** `test_object_count_stays_below_the_flush_count`, and the tests of merges beside it
