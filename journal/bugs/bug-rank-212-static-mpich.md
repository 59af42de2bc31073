# RANK-212: a static MPICH up to 3.3 ran every rank as a job of its own

- **Found by:** An independent tester (a language model).
- **Symptom:** Each rank was rank 0 of 1, and the job finished with exit code 0.
- **Cause:** A library that is not replaced fails on an invalid variable. Those versions do not validate it, and a wrapper script could replace Open MPI's.
- **Fix:** `PMI_PORT` is invalid too, so that PMI's client fails instead of starting a singleton. Open MPI has a second invalid variable.
- **Cost:** None.
- **Test:** `tests/mpi/test_selection.py`, `test_library_that_ignores_one_invalid_setting_fails_too`. The static MPICH 3.3.2 was run by hand.
