# TOOL-19: a corrected `--restart-from` job failed with a false difference (open in part)

- **Found by:** An independent tester (a language model).
- **Symptom:** An imported job ran some steps and failed before it saved one. With the corrected program it stopped for "a different state".
- **Cause:** The wrong program's step digests stayed in the store, and so did the patterns of its searches.
- **Fix:** Both are deleted at each start of such a job, since a corrected parameter file leaves its identity unchanged.
- **The logs:** `logs` dropped the corrected program's lines as repeats of the wrong one's. Such a start now writes a marker that is not shown,
  and `logs` resets its filter there. The failed run's lines stay, before its failure.
- **Rejected:** Deleting the logs too, since a spare that boots after the failure would delete the traceback. Resetting the filter at
  "resumed from step", since a rank's first lines can precede that marker.
- **Still open:** A second tester showed the same failure if the job was killed after a checkpoint in memory and before its first flush.
  Its log then looks like a running job's, whose digests a joining node must not delete. No fix was tried. The job stops, with a wrong cause.
- **Cost:** One small write per node at such a start. If the program is unchanged, `logs` shows its set-up and unsaved steps once per run.
- **Tests:** `tests/stored/test_corrected_import.py`, of which one is expected to fail, and `test_only_the_first_marker_of_a_rerun_resets_the_filter`
