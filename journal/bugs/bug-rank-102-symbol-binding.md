# RANK-102, FIELD-3, FIELD-6, RANK-110, KB-44 and KB-40: symbols bound otherwise than the real libraries'

- **Found by:** An independent tester (a language model).
- **Symptom:** `MPI_IN_PLACE` from a Fortran extension summed zeros (RANK-102). Fortran skipped PMPI wrappers in C (FIELD-3). C++ programs did not load (FIELD-6). A file name kept its leading blanks (RANK-110).
  `libmpi.so.12.5.2` was not replaced (KB-44).
- **Cause:** One client replaced the C, Fortran and C++ libraries. The loader binds it once, perhaps for mpi4py, whereas a real Fortran library is bound in the scope of the first Fortran code.
- **Fix:** A separate library replaces the Fortran ones (`fortran_library.h`). It tells the client which common blocks and wrappers its scope has. It then loads a library of only the common blocks globally, so that later extensions share one copy.
  It also has the names without an underscore, in upper case, and gfortran's type descriptors. The real C++ library is loaded if it exists. The selector accepts further version numbers, and links to such names.
- **Rejected:** Making the whole client global, since it would then hide the wrappers of later extensions. Defining `mpi_init` in the client, since it would hide a C plugin's function of that name.
- **Open, KB-40:** Intel's compilers pass an operation's buffers by reference, and the others by value. `mpi_op_create_f08_` has the same name and arguments with all of them, so only a later array descriptor tells which applies.
  No argument suits both conventions, and a trial call would run the program's function on invented data.
- **Limit, FIELD-6:** The C++ callbacks of keyvals and error handlers are refused by name, and so are exceptions. An operation of `MPI::Op::Init` works and keeps 16 bytes, and the destructor of `MPIX_Op_create_x` is never called. Debian's Open MPI 4.1.4 was run by hand, and the test has a library with its imports.
- **Cost:** One test of a pointer for each Fortran call, and one for each buffer and status that is converted.
- **Test:** `tests/mpi/test_symbols.py`
