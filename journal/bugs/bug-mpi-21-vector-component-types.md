# MPI-21: `Gatherv` refused types that mpi4py accepts

- **Found by.** An independent tester (a language model).
- **Symptom.** `uint8` into `MPI.CHAR`, or `complex128` into `MPI.DOUBLE` with doubled counts, failed the job.
- **Cause.** The check of MPI-18 compared exact element types.
- **Fix.** It compares component types without the sign, and types of one byte match all.
- **Cost.** None.
- **Test.** `test_gatherv_accepts_types_with_equal_components`.
