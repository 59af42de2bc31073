# EXEC-40: a restart at the last step gave wrong final output

- **Found by:** An independent tester (a language model).
- **Symptom:** After a loss or a stop during the final output, a diagnostic that each step computes was 0, with exit
  code 0.
- **Cause:** The last checkpoint precedes the exit. A model that restarts there runs no step, and no trial covered that
  launch.
- **Fix:** The files of such a launch are compared with those of a run from the beginning. A run of over 10 minutes
  stops instead, and names the two ways to continue.
- **Regression,** found by a second tester: a takeover at the last marker hung, since the survivors and the replacement
  numbered the new fence differently. Test: `test_takeover_at_the_last_marker_finishes_the_job`.
- **Rejected:** A last checkpoint after the exit: `--restart-from` needs the files from before it. A trial before the
  job's own exit: it would be the first to make any outside write of the exit.
- **Cost:** A correct long run that is restarted at its last step needs a resume with `--ignore-check restart`. A short
  one runs twice.
- **Tests:** `test_output_of_a_launch_at_the_last_step_is_checked`,
  `test_extended_run_may_be_restarted_at_its_last_step`

## A long run repeats its last steps

- **Symptom:** One notice in the last marker interval stopped a correct run of over 10 minutes.
- **Fix:** Before such a launch, the driver has the coordinator revoke the final commit. The job continues from the store's
  previous checkpoint. The log's revoked commits limit that to two times, for an exit that always crashes.
- **Rejected:** To revoke only after the exit has written a file. Its wrong printed lines would hide the repeated ones.
- **Cost:** Up to one store interval is computed again, also after a `stop` during the exit. The revoked pieces stay in the store.
- **Open:** The stop for a file that only a restarted process has overwritten. A model that always replaces the file and
  one that replaces it only at its process's first write make the same calls, unless one process runs through both writes. To
  undo the check would lose the second model's records with exit code 0, which is worse than a resume.
- **Tests:** `test_long_run_repeats_its_last_steps_after_an_interruption_at_its_end`,
  `test_exit_that_always_crashes_fails_a_long_run`,
  `test_run_that_cannot_be_repeated_may_overwrite_a_file_after_a_restart` (expected to fail)

## A short run without a trial

- **Symptom:** If an outside write prevented the run from the beginning, the wrong final output got only a warning and exit code 0.
- **Fix:** If that trial gives no result and the exit has written a file, the final commit is revoked as for a long run.
- **Cost:** The store often has no earlier checkpoint of a short run. The job then stops, and a correct model needs a resume with
  `--ignore-check restart`. To revoke the only commit instead could discard all work of a long run, which the coordinator cannot tell apart.
- **Open:** That stop. The printed lines of the discarded exit also hide those of the repeated one.
- **Tests:** `test_short_run_repeats_its_last_steps_after_a_crash_in_its_exit`,
  `test_unchecked_output_of_a_launch_at_the_last_step_is_not_published`,
  `test_short_run_without_an_earlier_checkpoint_survives_a_crash_in_its_exit` (expected to fail)

## Other options turned the fix off

- **Found by:** An independent tester (a language model).
- **Symptom:** With `--ignore-check lost-output` or `--ignore-divergence`, the wrong final output had exit code 0 and no warning.
- **Cause:** The launch at the last step shared its condition with the check of overwritten files.
- **Fix:** Only `--ignore-check restart` turns it off. `lost-output` exempts only a history file that this launch overwrites.
  A resume with `--ignore-divergence` had relied on that launch, so the option now turns a difference at the exit into a warning.
- **Cost:** Such a resume repeats the last steps, or a short run. Without an earlier checkpoint it can also need `--ignore-check restart`.
- **Open:** With `--ignore-divergence`, a short run whose whole-run trial differs only warns, and publishes the wrong final files.
- **Tests:** `test_long_run_repeats_its_last_steps_with_other_checks_off`, `test_short_run_repeats_its_last_steps_with_other_checks_off`,
  `test_launch_at_the_last_step_is_checked_apart_from_an_accepted_loss`, `test_difference_at_the_exit_of_a_long_run_can_be_accepted`
