# RANK-303: `Comm_disconnect` and `Win_set_info` did not synchronize

- **Found by:** An independent tester (a language model), who timed 19 routines with one late rank under both libraries.
- **Symptom:** Open MPI's `Comm_disconnect` and MPICH's `Win_set_info` wait for all ranks, and tideover's returned at once.
- **Cause:** As in FIELD-1, they needed no message.
- **Fix:** Each has a barrier with the library that has one. Images of format 3 keep the former behaviour.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_routine_waits_for_all_ranks_as_in_its_library`
