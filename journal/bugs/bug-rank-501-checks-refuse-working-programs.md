# RANK-501: the new checks of erroneous calls refused programs that their library runs

- **Found by:** An independent tester (a language model), who compared about 110 calls with MPICH 4 and 5, Intel MPI 2021 and Open MPI 5. It was never released.
- **Symptom:** A program of Open MPI failed on a message that ends inside a number of a strided buffer. Aliased buffers failed under `MPICH_COLL_ALIAS_CHECK=0`, `MPIR_CVAR_ERROR_CHECKING=0` and Intel's `I_MPI_COMPATIBILITY=3` or `4`. All of these run under `mpiexec` and under bba3f8ca.
- **Cause:** The first check ignored the caller's binding, and the second read only one of the variables that turn it off.
- **Fix:** All checks test the binding, and read MPICH's two variables with their three prefixes. The alias check also reads Intel's variable.
- **Cost:** None in a correct call, except three more `getenv` at the first lock after a fence.
- **Test:** `tests/mpi/test_usage_checks.py`
