# EXEC-45: a resume accepted another variable or standard input, and no lower `--final-step`

- **Found by:** An independent tester (a language model).
- **Symptom:** With restart files, a model continued with another `KAPPA`. With images, `< b.in` resumed the job of `<
  a.in`. Both had exit code 0. A job whose `--final-step` was too high could not be finished.
- **Cause:** Nothing compared the first two, and only the piece said whether its step was the last.
- **Fix:** Each launch compares the variables that the command's executables and scripts name, by the rules for a Python
  program's children. The job's description has a digest of the standard input. A restored step that equals
  `--final-step` is the last.
- **Later fixes,** after a second tester: a standard input that was removed during the job refused each replacement. A
  name at the end of another string, and an executable beside its wrapper script, were missed.
- **Open:** A variable whose name is computed, or is only in a shared library (K10).
- **Cost:** Each driver scans the executable once. A resume with images needs its `< FILE` again.
- **Tests:** `tests/compiled/test_changed_resumes.py`

A `--final-step` that was too low, but a marker's step, could not be raised, since its commit was final. The resume now revokes that
commit, as in [EXEC-40](bug-exec-40-launch-at-the-last-step.md). Test: `test_resume_may_raise_the_final_step`.
