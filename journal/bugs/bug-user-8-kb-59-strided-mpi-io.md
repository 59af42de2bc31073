# USER-8, KB-59: MPI-IO made a file call for each range

**Found by** an independent tester (a language model).

**Showed** as 32 s for 1.2 MB of a collective write with gaps, where `mpiexec` took 0.01 s. Programs with parallel NetCDF or HDF5 output took 5 to 55 times as long.

**Cause.** Only adjacent ranges of a collective write were merged. Every other range was a `pread` or `pwrite` through FUSE, and a call to another node if that had the bytes.
The supervisor listed the ranges in Python, and every MPI-IO call made several round trips to it.

**Fix.** The engine runs the transfers, aggregates collective reads and writes, and gives the file server lists of ranges. See [the design](../mpi-io.md). The same write takes 0.06 s.

**Test.** `tests/mpi/test_file_transfers.py` counts the system calls and the handlers' calls, and compares random transfers with a model through cuts, takeovers, a rollback and an outage.
It replaces the two expected failures. That of the write ran in a plain directory, where no call can write around gaps, so its successor runs in a job.

**Cost.** A job that `bba3f8ca` has started keeps the slow calls, since its ranks may be within one, and its client has no `ioctl`.
A node may hold 128 MiB of unsealed blocks instead of 16, which a cut must hash.
