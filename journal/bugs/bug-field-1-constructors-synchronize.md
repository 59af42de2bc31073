# FIELD-1: `MPI_Init` and the constructors did not synchronize

- **Found by:** An independent tester (a language model).
- **Symptom:** A rank read a file that rank 0 had not written yet, where `MPI_Init` or `MPI_Comm_dup` was the only synchronization.
- **Cause:** Contexts are hashed, so these calls needed no message. MPICH and Open MPI synchronize in them.
- **Fix:** They end with a barrier that is not a step (`mpi/objects/barriers.py`). `Comm_idup` returns a nonblocking barrier. A barrier also ends `File_set_info` with MPICH and `File_sync` with Open MPI.
- **Compatibility:** In an image of format 3 some ranks may be past such a call and others before it, and forwarded images recreate their communicators independently. Both keep the former behaviour, through `Tables.has_barriers`.
- **Cost:** A barrier and one more stage in the supervisor. A `Comm_dup` with its `Comm_free` rose from 0.39-0.55 ms to 1.09-1.21 ms (2 ranks over loopback TCP, three alternating runs on a loaded machine).
- **Test:** `tests/mpi/test_library_behavior.py`, `test_initialization_and_constructors_wait_for_all_ranks`
