# RANK-203: collective transfers of MPI-IO started before all ranks had entered

- **Found by:** An independent tester (a language model).
- **Symptom:** `File_read_at_all` missed a header that rank 0 had written just before. In atomic mode, earlier fill values overwrote a collective write.
- **Cause:** Only aggregated writes communicated before their transfer. ROMIO always exchanges offsets first, and programs rely on that order.
- **Fix:** Every blocking or split collective transfer starts with a barrier. A nonblocking one must not wait, so it still transfers at once, and its request is a barrier. Images of format 3 keep their steps, as for FIELD-1.
- **Cost:** One barrier and one stage in the supervisor for each such call, as for a constructor. Non-atomic blocking writes are unchanged.
- **Test:** `tests/mpi/test_library_behavior.py`, `test_collective_transfer_follows_all_earlier_calls`
