# MPI-8: a slow reduction operation counted as a blocked rank

- **Found by:** An independent tester (a language model).
- **Symptom:** The job gave up with "messages between ranks do not arrive".
- **Cause:** The operation ran before the report of the blocked call was withdrawn.
- **Fix:** `sleep_engine` no longer serves events; its caller withdraws the report first.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_slow_reduction_operation_is_no_communication_failure`
