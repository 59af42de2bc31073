# MPI-5: `Get_processor_name` changed at a takeover

- **Found by:** An independent tester (a language model).
- **Symptom:** A replacement's name was not in the replayed `allgather`, so it computed another local rank and wrote other files.
- **Cause:** It returned the host name.
- **Fix:** It names the rank's group, like `COMM_TYPE_SHARED`.
- **Rejected:** Replaying the first name: a resume can put two groups on one host.
- **Cost:** A program that prints it no longer shows the host.
- **Test:** `tests/comm/test_conformance.py`, `test_processor_name_is_consistent_in_replacement`
