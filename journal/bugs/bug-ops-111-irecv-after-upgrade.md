# OPS-111: `irecv` of a large object failed after the upgrade

- **Found by.** An independent tester (a language model).
- **Symptom.** MPI_ERR_TRUNCATE, and the last line advised `--fresh`.
- **Cause.** The releases' `irecv` needed no buffer, and mpi4py's has 32 KiB.
- **Fix.** An upgraded rank's default is 2 GiB, or a quarter of the memory. mpi4py does not touch it. Every failure of an upgraded job names `migrate --finish`.
- **Cost.** Each such `irecv` maps and unmaps memory.
- **Test.** `test_removed_directory_stays_removed_and_irecv_needs_no_buffer`.
