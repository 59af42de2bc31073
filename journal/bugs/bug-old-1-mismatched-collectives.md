# OLD-1: mismatched roots and types ended with exit code 0

- **Found by:** An independent tester (a language model).
- **Symptom:** Two ranks that each named themselves as the root of a `Bcast` finished, and so did a `Gatherv` of floats into doubles.
- **Cause:** Signatures were compared only by a receive or in a long wait, and two roots only send. The vector collectives' signature had neither a size nor a type.
- **Fix:** After its barrier, `MPI_Finalize` reads all links, and stops the job if a collective's message is unreceived. `Gatherv`, `Scatterv` and `Allgatherv` compare the sizes of their numbers.
  Blocks with the expected bytes (RANK-301), types of equal size, bytes, structs and empty blocks still match, since programs that work under `mpiexec` rely on that.
- **Limit:** A stray message that is still in flight after that barrier is not seen. The job then ends as under `mpiexec` (`test_two_roots_stop_the_job_while_their_messages_are_in_flight`).
- **Cost:** A few instructions in each of those three collectives.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_mismatched_collectives_stop_the_job`

## Other erroneous calls

- **Symptom:** Ten tests of [MPICH's suite](../mpich-test-suite.md) got no error for aliased buffers, a message that ends inside a number, `Compare_and_swap` of a float, `Win_free` in an open epoch, or an access after a lock had ended a fence's epoch.
- **Fix:** The engine reports them with MPICH's classes (`mpi/data_plane/usage_checks.py`). Programs that make these mistakes can work under Open MPI, under MPICH with `MPIR_CVAR_COLL_ALIAS_CHECK=0`, and in jobs of earlier releases, so those get no new error.
  A variable that only this release's launch sets tells the jobs apart, since it is part of the image.
- **Cost:** A few comparisons in a collective and a receive. The variables are read only once a mistake is found, and at the first lock after a fence.
- **Test:** `tests/mpi/test_usage_checks.py`
