# K22: `logs` lacked the last lines of a node that left in a store outage

- **Found by:** The project's own records.
- **Symptom:** Lines were missing with no mark.
- **Cause:** The agent exited with its buffer unwritten.
- **Fix:** It sends the unwritten batches to the coordinator. A batch keeps its name, so a late write repeats nothing. A tester (a language model) found that a node without a replacement is killed before that exit, so a warned node also sends them after its notice and after each capture.
- **Cost:** One more request type.
- **Test:** `test_logs_has_lines_of_node_that_leaves_during_store_outage`, `test_logs_has_lines_of_warned_node_without_store_access_before_it_exits`
