# CORE-204: one unsuitable spare failed a healthy job

- **Found by:** An independent tester (a language model).
- **Symptom:** A spare with `ulimit -Hn 4096` was tried three times in 0.4 s, and the job failed beside a good spare. After a loss its first failure counted as the program's error.
- **Cause:** Failed loads were counted by their source, and the node was never excluded.
- **Fix:** A node is evicted at its first error, or its second crash, in a load (`load_failures.py`). The job fails once three nodes have failed and every spare from before the first failure has been tried.
  Without a spare, a job that has lost a node waits for another. A failed load in a resume, or on the node that has just run the group, still fails the job by name if there is no spare, since all nodes might otherwise leave.
- **Cost:** A checkpoint that no node can load costs the evictions of at least two nodes before the diagnosis.
- **Tests:** `tests/protocol/test_failure_evidence.py`
