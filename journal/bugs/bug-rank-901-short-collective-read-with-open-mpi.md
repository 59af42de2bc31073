# RANK-901: a short collective read reported another count than Open MPI

- **Found by:** An independent tester (a language model), in the review of RANK-603, whose fix covered only MPICH.
- **Symptom:** With 3 ranks, 173 of 600 random reads near the end of a file differed from Open MPI 5.0.11's. HDF5 clears the rest of a short read as if its buffer were contiguous, so RANK-603's loss of values follows (inferred; no HDF5 for Open MPI was run).
- **Cause:** Open MPI's `File_read_all` always reports the requested count. From 3 ranks on, its blocking collective reads all do, and copy the aggregators' uninitialized buffers. tideover reported the bytes before the end.
- **Fix:** A short collective read repeats in its handler, which reports that count, and writes zeros where Open MPI copies.
- **Not compared:** Open MPI itself did not complete the runs with nonblocking reads beyond the end within 40 s. tideover completes them in 1 s, with the short count.
- **Cost:** With Open MPI too, a short collective read reads its bytes twice and runs a handler.
- **Test:** `test_random_blocking_reads_beyond_the_end` in `tests/mpi/test_library_files.py`
