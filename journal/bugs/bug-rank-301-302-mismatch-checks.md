# RANK-301 and RANK-302: the checks of OLD-1 stopped programs that work under `mpiexec`

- **Found by:** An independent tester (a language model).
- **Symptom:** RANK-301: `Gatherv`, `Scatterv` and `Allgatherv` failed although each block had the expected bytes, as with two `MPI_INT` for one `MPI_LONG`, or with an empty derived type, which the standard permits. RANK-302: `MPI_Finalize` failed after a `Bcast` of no data that only the root had called. Both worked in bba3f8ca.
- **Cause:** The element types were compared without the blocks' sizes, and of the messages without data only a barrier's could stay unreceived.
- **Fix:** Numbers of different sizes are an error only in a block whose bytes differ from the expected count. `MPI_Finalize` ignores every message without data.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_blocks_of_the_expected_size_may_have_other_numbers` and `test_last_collective_without_data_may_be_unmatched`
