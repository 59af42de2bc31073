# RANK-304: errors were fatal although `MPI_COMM_WORLD` had `MPI_ERRORS_RETURN`

- **Found by:** An independent tester (a language model), with MPICH's test suite.
- **Symptom:** An error of `Reduce_local` or `Start` stopped the job. So did one on a communicator that was duplicated before the handler was set, for which MPICH returns the code.
- **Cause:** The engine gave errors without a communicator to `MPI_COMM_SELF`, not to the default communicator. MPICH also uses the default communicator for a communicator or a window whose handler was never set.
- **Fix:** The engine names no communicator for those errors, and `is_handler_unset` selects the default one with MPICH. The field is False in earlier images.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_error_without_a_communicator_uses_the_handler_of_the_world` and `test_communicator_whose_handler_is_unset_uses_that_of_the_world`
