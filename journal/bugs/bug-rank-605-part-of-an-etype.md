# RANK-605: the next write replaced a part of an etype

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** With the etype `MPI_DOUBLE`, a write of a 4-byte header succeeds, and the next write replaces it.
- **Cause:** The pointer counts etypes, and its advance was rounded down. The standard forbids such a call.
- **Fix:** With MPICH, every transfer of a part of an etype returns `MPI_ERR_IO`, as there. With Open MPI the rank's pointer keeps the further bytes, as there, and such a call on the shared pointer is refused by name.
- **Tests:** `test_part_of_an_etype` and `test_part_of_an_etype_at_the_shared_pointer_is_refused` in `tests/mpi/test_library_files.py`
