# NODE-9, NODE-7: a full cache ended every agent

- **Found by:** An independent tester (a language model).
- **Symptom:** One notice, or a state that grew, ended all agents, and the job returned to step 0.
- **Cause:** A failed allocation ended its agent. Its bundles were then ordered onto the other nodes, whose room the
  coordinator did not know.
- **Fix:** A failed allocation is retried and reported as a refusal. The coordinator chooses another node or the store,
  abandons the flush of an earlier commit, and at last evicts the node, which stays until its bundles are saved. If most
  nodes are too small, the job fails after its flush. A replica never takes the room of two own bundles. Refusals were
  preferred to reported free bytes, which fragmentation and other users of the disk would falsify.
- **Cost:** On the smallest nodes a reclaim can cost a flush in progress.
- **Tests:** `tests/faults/test_node_capacity.py`, `tests/simulation/test_partial_faults.py`
