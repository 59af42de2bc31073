# EXEC-13: an MPI call in a library's constructor crashed

- **Found by:** An independent tester (a language model).
- **Symptom:** SIGSEGV before `main`.
- **Cause:** The client mapped its channel in its own constructor, which runs after those of the model's libraries.
- **Fix:** The first routine that is called maps it.
- **Cost:** One test of a flag in each call.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_library_constructor_may_call_mpi_initialized`
