# MPI-15: handles overflowed above 2^24 operations

- **Found by:** An independent tester (a language model).
- **Symptom:** `Waitall` returned before its messages had arrived.
- **Cause:** The index in a handle had 24 bits.
- **Fix:** It has 32 bits, which no memory can exhaust.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_waitall_waits_with_over_2_to_the_24_buffered_messages`
