# CORE-28: `checkpoint` confirms an older step if a node is lost during a `stop` (open)

- **Found by:** An independent tester (a language model), once, in the record of a load run.
- **Symptom:** It exited with 0 and named step 1, although the ranks had completed step 5.
- **Cause:** Not confirmed. Once the outcome is recorded, the command compares the stored step only with the steps that `status`
  and the coordinator have told it. The record does not hold the step that the ranks had reached.
- **Fix:** None was tried, for lack of time.
- **Test:** None, since it has not been reproduced.
