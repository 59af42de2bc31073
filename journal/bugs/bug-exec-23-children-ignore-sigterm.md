# EXEC-23: a model's child processes ignored SIGTERM

- **Found by:** An independent tester (a language model).
- **Symptom:** The model's `kill` had no effect.
- **Cause:** The model ignores the signal, so that a notice to all processes does not end it, and `exec` keeps that action.
- **Fix:** With process images, the client replaces the action by a handler that does nothing, and resets it after `fork`. With restart files, a preloaded library resets the action in each child of a process with an MPI library. That needs x86-64 and dynamic linking.
- **Rejected:** Starting such a model with the default action. Every SIGTERM to a whole node, as from Slurm, would then be a crash, and three in quick succession would stop the job.
- **Cost:** A signal to the model itself can now end a `sleep` early. With restart files, SIGTERM to a whole node rolls back a model that has a child.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_child_process_ends_on_sigterm_from_the_model`, `test_child_process_of_a_client_model_ends_on_sigterm`
