# MPI-10: a persistent collective read its counts at `Start`

- **Found by:** An independent tester (a language model).
- **Symptom:** Wrong data if set-up reused a list of counts.
- **Cause:** The request kept references to the arguments.
- **Fix:** Counts and displacements are copied at its creation.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_persistent_collective_copies_counts_at_creation`
