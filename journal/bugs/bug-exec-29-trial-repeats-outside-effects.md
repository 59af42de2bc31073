# EXEC-29: the trial at the exit repeated a write outside the working directory

- **Found by:** An independent tester (a language model), in a check of the fix for K14.
- **Symptom:** After any restart, a line that the model appends to an outside file after its last step appeared twice,
  with exit code 0.
- **Cause:** The file monitor recorded no writes after the last step, so the trial was not skipped.
- **Fix:** An outside write, also through a link, or a child's connection after the last step replaces that trial by a
  warning. At first the start of any program did.
- **Cost:** The exit of such a model is not checked.
- **Test:** `test_trial_at_the_exit_repeats_no_outside_effect`
