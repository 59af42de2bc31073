# KB-12 and KB-13: reductions whose bits depend on MPICH's build

- **Found by:** An independent tester (a language model); KB-13 by the tests on AArch64.
- **Symptom:** A sum of two different NaNs can have another payload than MPICH's (KB-12). On AArch64, complex products differ from those of MPICH's wheel (KB-13).
- **KB-12 has no fix.** Two builds with the same ABI disagree. The table has the operand whose payload `MPI_Reduce_local` returns for each float, measured on x86-64. tideover always returns the second.

  | Count | MPICH 5.0, wheel | MPICH 4.3, conda-forge |
  |---|---|---|
  | 2 | 22 | 11 |
  | 3 | 222 | 112 |
  | 7 | 2222222 | 2222112 |

  The choice is the compiler's, for each unrolled part of the loop. The linked library is never loaded, and need not be installed, so nothing tells which build applies.
- **KB-13 stays open.** The AArch64 wheel rounds one product of each part, and fuses the other with `fnmsub` or `fmadd`, as its disassembly shows. Whether it fuses, and which of the two, is likewise the compiler's choice for one build. No second build was available to compare. tideover's unfused products have the same bits on both architectures, and fusing them would change the results of stored jobs.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_sum_of_two_nans`, which is expected to fail for MPICH 4.3. KB-13 shows only in the AArch64 guest, in `tests/data_plane/test_results.py`.
