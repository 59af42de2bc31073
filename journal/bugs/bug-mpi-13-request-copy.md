# MPI-13: a copy of a request did not wait

- **Found by:** An independent tester (a language model).
- **Symptom:** `MPI.Request(request).Wait()` returned at once, so a reused buffer gave wrong data.
- **Cause:** The constructor took its argument for a communicator.
- **Fix:** `Request`, `Prequest` and `Message` have copy constructors.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_copy_of_request_waits_for_send`
