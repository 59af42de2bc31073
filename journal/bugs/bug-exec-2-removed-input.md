# EXEC-2: an input that the model had removed came back at a restart

- **Found by:** An independent tester (a language model).
- **Symptom:** With the client or markers, an increment was applied twice, with exit code 0.
- **Cause:** Every launch copied each absent input.
- **Fix:** The piece lists the inputs that the model has not removed. One that the hook or a wrapper script removes
  before `MPI_Init` is supplied again, since those run at every launch.
- **Cost:** A model that removes an input after `MPI_Init` and needs it at a restart now fails, as under `mpiexec`.
- **Tests:** `test_input_that_a_client_model_removed_stays_removed_after_reclaim`,
  `test_wrapper_script_gets_again_the_input_that_it_removes`
