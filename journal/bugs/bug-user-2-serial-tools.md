# USER-2: a serial NetCDF or HDF5 tool that a rank started stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** `system("ncrcat ...")` failed with "called MPI_Comm_create_keyval, but another process of that rank has used MPI". So did a forked worker that opened its first NetCDF file, and a model whose wrapper had used HDF5.
- **Cause:** All processes of a rank shared one state. A tool was told that MPI is initialized, so HDF5 registered an attribute. The first process that asked became the only one that could call `MPI_Init`.
- **Fix:** The client answers `MPI_Initialized` and `MPI_Finalized` until its image has called `MPI_Init`, so a fork inherits the state and an exec resets it. A child gets a copy of the rank's objects, which a checkpoint saves, and may make every local call.
- **Limits:** The copy is taken at the child's first call, from the rank. A second `MPI_Init` still stops the job by name. Under MPICH's `mpiexec` that fails too, unless the rank removes the `PMI_` variables (RANK-704, `test_child_without_the_launcher_variables_is_a_singleton`). A process of a version 3 image keeps its old client, and so do the tools that it starts.
  A wrapper that makes another call before `MPI_Init`, such as `MPI_Get_version`, and outlives the model's start still takes its place (RANK-705, `test_rank_can_be_started_by_a_wrapper_that_has_read_the_mpi_version`).
- **Cost:** One copy of the tables for each child that calls MPI, in the supervisor and in each checkpoint.
- **Tests:** `tests/data_plane/test_ordinary_programs.py`. conda-forge's `nccopy`, `ncdump`, `h5ls` and `h5repack` were also run through `system`, `popen` and `subprocess`, and its NetCDF library in a `multiprocessing` pool.
