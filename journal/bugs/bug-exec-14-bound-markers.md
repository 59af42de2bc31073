# EXEC-14: `MPI_LB` and `MPI_UB` were unknown

- **Found by:** An independent tester (a language model).
- **Symptom:** `MPI_Type_struct` stopped the job.
- **Cause:** The handle tables lacked them.
- **Fix:** The driver knows both handles, and resizes the struct. The client is unchanged.
- **Cost:** None.
- **Test:** `tests/compiled/test_routine_conformance.py`, `test_type_struct_accepts_mpi_ub`
