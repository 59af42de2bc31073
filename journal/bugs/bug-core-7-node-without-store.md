# CORE-7, CORE-8, NODE-4, NODE-10: one node without store access stalled the job

- **Found by:** An independent tester (a language model).
- **Symptom:** A recovery, the finish or a flush waited for ever, with no message in `status`.
- **Cause:** A node tested the store only during uploads, and only with a read. The result only chose the uploader.
- **Fix:** Any request that keeps failing or gets no answer marks the node, and `status` names it. Uploads rotate
  through the holders and then go to the coordinator. If the ranks wait for a marked node while the coordinator has
  access, it is evicted. A marked coordinator delegates. A node is not evicted merely for failing uploads, since a full
  store would then cause rollbacks.
- **Failed attempts:** At first an evicted coordinator without a successor stayed, so nothing replaced it. Seed 20000043
  found that.
- **Cost:** A node that alone loses the store for 5 failure timeouts at such a time is replaced, although it might have
  recovered.
- **Tests:** `tests/faults/test_partial_failures.py`, `tests/simulation/test_partial_faults.py`
