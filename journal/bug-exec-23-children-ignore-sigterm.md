# EXEC-23: a model's child processes ignored SIGTERM

- **Found by:** An independent tester (a language model).
- **Symptom:** The model's `kill` had no effect.
- **Cause:** The model ignores the signal, so that a notice to all processes does not end it, and `exec` keeps that action.
- **Fix:** With process images, the client replaces the action by a handler that does nothing, and resets it after `fork`. With restart files tideover has no code in the process, so the children still inherit the action.
- **Rejected:** Starting such a model with the default action. Every SIGTERM to a whole node, as from Slurm, would then be a crash, and three in quick succession would stop the job.
- **Cost:** A signal to the model itself can now end a `sleep` early.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_child_process_ends_on_sigterm_from_the_model`
