# CORE-25: `checkpoint` confirmed a step before the work that a rollback had undone

- **Found by:** An independent tester (a language model), in the record of a load run.
- **Symptom:** It confirmed step 6, although the ranks had completed step 8 before the call.
- **Cause:** Only a load reported the interrupted step. Ranks that get new processes make none, which left the coordinator's older sample.
- **Fix:** An instance that fails reports its step. One that a relaunch removes reports its node's last sample.
- **Cost:** None.
- **Test:** `test_checkpoint_waits_for_the_steps_of_ranks_that_get_new_processes`
