# MPI-17: a persistent request ended with its communicator's `Free`

- **Found by:** An independent tester (a language model).
- **Symptom:** `Start` failed with "the communicator has 0 ranks".
- **Cause:** It used the freed object.
- **Fix:** It keeps a copy of the communicator's binding.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_persistent_request_outlives_freed_communicator`
