# MPI-9: a neighbor collective wrote the block of `PROC_NULL`

- **Found by:** An independent tester (a language model).
- **Symptom:** `Wait` restored old boundary values, with exit code 0.
- **Cause:** All blocks shared one staging buffer, which was unpacked whole.
- **Fix:** Each block is staged by itself.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_neighbor_collective_keeps_block_of_null_neighbor`
