# PY-21: Veros checkpoints could not be restored after a step had initialised a diagnostic

- **Found by.** An independent tester (a language model).
- **Symptom.** Every resume failed with "the checkpoint and this set-up differ".
- **Cause.** A diagnostic's `var_meta`, which defines its variables, was not saved.
- **Fix.** `veros/diagnostic_layouts.py` saves it if it differs from set-up's, and a load builds the variables from it. A mask function that set-up lacks is refused at the capture.
- **Cost.** None.
- **Test.** `test_veros_resumes_with_diagnostic_initialised_after_spin_up`.
