# CORE-14: `stop` lost its checkpoint if two coordinators in a row were warned

- **Found by:** An independent tester (a language model).
- **Symptom:** `stop` reported step 1 for a job at step 211, with no node lost.
- **Cause:** A successor that delegated before it had derived the outcome did not pass on the captured attempt. The fix of CORE-5 introduced this.
- **Fix:** A captured hold is passed on until it has a record, also after its ranks have left it.
- **Cost:** None.
- **Test:** `test_stop_saves_current_step_if_coordinator_and_successor_are_warned`
