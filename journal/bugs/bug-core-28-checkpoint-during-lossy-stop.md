# CORE-28: `checkpoint` confirmed an older step if a node was lost during a `stop`

- **Found by:** An independent tester (a language model), in the record of a load run.
- **Symptom:** It exited with 0 and named step 1, although the ranks had completed step 5.
- **Cause:** A stop during a recovery ends the job at the newest commit. Its record did not say that the ranks had gone further,
  and the `status` of an ended job shows the committed step.
- **Fix:** The outcome's record has `has_unsaved_steps`, and `checkpoint` then exits with 1. The field is also set if survivors are
  ended before they have reported their step.
- **Cost:** In that last case the command can fail although no step was lost.
- **Test:** `tests/faults/test_lossy_stop.py`
