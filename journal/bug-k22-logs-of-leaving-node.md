# K22: `logs` lacked the last lines of a node that left in a store outage

- **Found by:** The project's own records.
- **Symptom:** Lines were missing with no mark.
- **Cause:** The agent exited with its buffer unwritten.
- **Fix:** It sends the unwritten batches to the coordinator. A batch keeps its name, so a late write repeats nothing.
- **Cost:** One more request type.
- **Test:** `test_logs_has_lines_of_node_that_leaves_during_store_outage`
