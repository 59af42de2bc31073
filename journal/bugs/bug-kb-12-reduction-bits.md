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
- **KB-13 is fixed for MPICH 5.0, and for the C types of every build that was tried.** MPICH computes (a + bi)(c + di) as `fma(a, c, -bd)` and `fma(a, d, bc)`, and repeats it without fusion if a part is NaN. The engine now does the same on AArch64.
  A job of `bba3f8ca` lacks `has_fused_products`, and keeps its unfused products and so its bits. x86-64 is unchanged.
  The kernel was compiled for AArch64, and compared with `MPI_Reduce_local` under QEMU 10.2's user mode. The table counts the differing products of doubles, before and after the fix, among 10,000 random ones and 20,736 of special values. Floats behave alike. NaN payloads were not compared, and no whole job has run on AArch64 since.

  | Build | Datatype | Random | Special |
  |---|---|---|---|
  | 5.0 and 4.3 wheels, Debian's 4.0.2 | `C_DOUBLE_COMPLEX` | 4,590 to 0 | 660 to 0 |
  | 5.0 wheel | `DOUBLE_COMPLEX` | 4,658 to 0 | 660 to 0 |
  | 4.3 wheel, Debian's 4.0.2 | `DOUBLE_COMPLEX` | 4,696 to 3,508 | 3,828 to 3,720 |

- **The rest of KB-13 has no fix,** for the reason of KB-12. For the Fortran and C++ types, MPICH 4 fuses bc instead of ad, and does not recover infinities. It has the same ABI as 5.0.
- **Tests:** `tests/mpi/test_library_behavior.py`, `test_sum_of_two_nans`, which is expected to fail for MPICH 4.3, and `tests/data_plane/test_complex_products.py`.
