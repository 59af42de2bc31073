# MPI-7: `Waitany` missed a completed collective

- **Found by:** An independent tester (a language model).
- **Symptom:** A false deadlock after a later send had flushed an `Ibcast`.
- **Cause:** `poll_links` ran ready collectives but reported no progress.
- **Fix:** Running one counts as progress.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_waitany_completes_broadcast_that_later_send_flushed`
