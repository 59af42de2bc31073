# HIST-3: `--flush-bandwidth` capped the uploads of warned nodes

- **Found by:** An independent tester (a language model).
- **Symptom:** After a notice to all nodes nothing was stored, although the store could take it in a second.
- **Cause:** Every upload had the flush's rate.
- **Fix:** Urgent uploads of a warned node have none.
- **Cost:** They can exceed `--flush-bandwidth`.
- **Tests:** `test_flush_bandwidth_does_not_limit_uploads_after_notice_to_all_nodes`
