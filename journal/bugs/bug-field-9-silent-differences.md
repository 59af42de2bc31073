# FIELD-9, FIELD-11 and FIELD-12: silent differences from the linked library

- **Found by:** An independent tester (a language model), partly with MPICH's test suite.
- **FIELD-9:** A short read advanced the file pointer by its bytes. Open MPI advances by the requested count. So does MPICH, except in a contiguous read that is blocking, or collective without interleaved ranges.
  The pointer now follows the library. `MPI_File_iread_all` of several ranks exchanges nothing, and so always advances by the requested count, as the standard says.
- **FIELD-11:** A struct's true extent included `MPI_LB` and `MPI_UB`. It now has only the data. For `Status_set_elements` on a derived type and `Cart_sub` without dimensions, tideover follows the standard, and is unchanged.
- **FIELD-12:** The code that an error handler stores was lost. MPICH returns it, and Open MPI does not, which the first fix got wrong. Fortran's callbacks of a generalized request got a copy of the extra state, and now get the program's variable.
- **Cost:** `MPI_File_read_all` ends with an allgather of three words instead of an allreduce of one.
- **Test:** `tests/mpi/test_library_behavior.py`; `tests/mpi/test_symbols.py`, `test_callbacks_of_a_generalized_request_get_the_variable`
