# MPI-16: `Pack` refused an array that is no multiple of the extent

- **Found by:** An independent tester (a language model).
- **Symptom:** "Give a count", although `Pack` has none.
- **Cause:** It used the rule of sends.
- **Fix:** `Pack` and `Unpack` round the count down, as mpi4py does.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_pack_accepts_array_larger_than_extent`
