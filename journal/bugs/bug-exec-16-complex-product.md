# EXEC-16: a complex `MPI_PROD` differed from MPICH's

- **Found by:** An independent tester (a language model).
- **Symptom:** The last bits differed.
- **Cause:** NumPy uses fused multiply-adds.
- **Fix:** The product is computed by parts.
- **Cost:** Such products can differ in the last bits from those of earlier versions.
- **Test:** `tests/compiled/test_routine_conformance.py`, `test_complex_product_has_the_bits_of_mpich`
