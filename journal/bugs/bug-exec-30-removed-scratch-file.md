# EXEC-30: a file that a step removes counted as destroyed output

- **Found by:** An independent tester (a language model), in a check of the fix for PUB-13.
- **Symptom:** A correct job stopped if the model removed a file that it had appended to, in the first interval after a
  restart.
- **Cause:** The first boundary cannot tell a removal by the start-up from one by a step.
- **Fix:** The removal is an error only once the file is written again, and not if a step has removed the file before.
  If its first removal directly follows a restart, a trial over one boundary from the next checkpoint shows whether the
  start-up removes it. Only a job that can run no trial still stops.
- **Failed attempts:** The first fix also trusted each file that a trial had continued exactly. A tester showed that
  a recreated file passes that trial while it has only its header, and then loses its records. It also missed a removal between
  two checkpoints, so each marker now lists the directory.
- **Cost:** That trial.
- **Tests:** `test_trial_decides_about_a_file_that_returns_after_a_restart`,
  `test_model_may_remove_an_appended_file_in_the_step_after_a_restart`, and the last tests of
  `tests/compiled/test_run_directory.py`
