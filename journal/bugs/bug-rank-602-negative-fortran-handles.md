# RANK-602: Fortran's handles were negative

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** CP2K aborts at its first cube file, since it keeps the file's handle as a unit number and tests its sign.
- **Cause:** Fortran got the engine's handles, which have MPICH's sign bit. Both libraries number files from 1, and all of Open MPI's handles and keyvals are positive.
- **Fix:** Files count from 1, and Open MPI's keyvals are positive. Its client clears the sign bit of the other handles. An image of an earlier release keeps getting negative ones, which its client requires.
- **Also fixed:** `MPI_Alloc_mem` ignored the hint `mpi_minimum_memory_alignment`.
- **Tests:** `test_signs_of_fortran_handles` compares every kind but messages with the three ABIs' libraries; `test_alignment_of_allocated_memory`. Both are in `tests/mpi/test_library_files.py`.
