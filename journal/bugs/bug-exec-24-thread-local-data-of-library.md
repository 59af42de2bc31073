# EXEC-24: a checkpoint reset a library's thread-local data

- **Found by:** An independent tester (a language model).
- **Symptom:** Wrong output and exit code 0, with no fault.
- **Cause:** The check covered only files that depend on an OpenMP library.
- **Fix:** Before an idle thread ends, it compares each of its thread-local blocks with the block's initial content, except those of libc and libgomp. A difference stops the job and names the library.
- **Rejected:** Copying the blocks to the new threads. Pointers to them would dangle, and C++ destructors run when a thread ends.
- **Cost:** None.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_threadprivate_data_of_a_shared_library_is_saved_or_reported`
