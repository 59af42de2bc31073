# `checkpoint` during a `stop` could confirm an old step

- **Found by:** An independent tester (a language model). It was a lead from reading.
- **Symptom:** None on real processes. If a node is lost before the stop's checkpoint commits, an earlier commit can
  pass for the newest work.
- **Cause:** The steps that a stop undoes were not counted as a rollback's are.
- **Fix:** The decision on an outcome raises the interrupted step to that of the hold.
- **Cost:** None.
- **Tests:** `test_checkpoint_request_during_stop_is_not_answered_with_older_step`
