# A hook or a wrapper that moves restart files changed the output

- **Found by:** An independent tester (a language model), in a check of the fixes for EXEC-2 and EXEC-27.
- **Symptom:** A link in place of an input directory let the next launch copy inputs over output files. A restart file
  that a wrapper renamed was missing. A hook that renamed and patched one stopped the job, and a model that keeps only
  its newest file got one more at each restart.
- **Cause:** The hook's link counted as the model's. The first fix for EXEC-27 covered only the hook, and kept a
  descriptor instead of a copy.
- **Fix:** Such a link is temporary, and no input is created below a link. Restart files are copied before the hook and
  put back in `MPI_Init`. If the model removes older restart files, those copies are removed at the exit; EXEC-37
  narrowed that rule.
- **Cost:** With a hook or a script, one copy of the restart files at each launch.
- **Tests:** `tests/compiled/test_restart_hooks.py`
