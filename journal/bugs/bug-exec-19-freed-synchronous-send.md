# EXEC-19: `MPI_Request_free` of an `MPI_Issend` stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** A refusal of a correct call.
- **Cause:** The driver used `Request.Free`, which refuses open operations.
- **Fix:** The driver keeps the request until it is complete. No boundary lies before that.
- **Cost:** None.
- **Test:** `tests/compiled/test_routine_conformance.py`, `test_synchronous_send_request_can_be_freed`
