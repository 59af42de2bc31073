# RANK-306 and RANK-307: a keyval that is freed twice, and the result of a failed duplication

- **Found by:** An independent tester (a language model), with MPICH's test suite.
- **Symptom:** RANK-306: a second `Comm_free_keyval` of a keyval that an attribute still uses stopped the job, and MPICH ignores it. RANK-307: after a copy callback's error, `Comm_dup` and `Type_dup` left their result unchanged, and MPICH stores the null handle.
- **Cause:** Both followed only the standard.
- **Fix:** With MPICH the repeated call has no effect. A failed `Type_dup`, and every failed constructor of a communicator, stores the null handle.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_keyval_that_is_in_use_may_be_freed_twice` and `test_duplicate_is_null_after_a_callback_has_failed`
