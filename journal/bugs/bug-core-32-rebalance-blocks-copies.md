# CORE-32: one reclaim after rebalance recommendations lost more than `--max-loss`

- **Found by:** An independent tester (a language model).
- **Symptom:** All nodes had a recommendation, one got its notice, and no replacement came. The job rolled back from step 143 to 4.
- **Cause:** A recommendation was a notice of an hour, and a warned node takes no copies. So only the store could save a checkpoint,
  and the whole upload did not fit into the notice.
- **Fix:** A recommendation is a drain. The node takes copies until the job can do without it.
- **Rejected:** To let any node with a distant deadline take copies: a warned node is never a holder. So long Azure events for all
  nodes, followed by a short one, remain a case of K21.
- **Cost:** `status` shows "draining" instead of a deadline.
- **Test:** `tests/fleet/test_rebalance.py`
