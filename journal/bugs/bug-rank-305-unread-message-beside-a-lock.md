# RANK-305: a deadlock on a file lock was blamed on the network

- **Found by:** An independent tester (a language model), in the event log of a deadlock test that did not end.
- **Symptom:** One rank waited for a lock whose holder waited in a barrier. The job rolled back, evicted five nodes, and failed with "check the network's MTU".
- **Cause:** The barrier's message lay unread in the socket of the rank that waited for the lock. Only an exited rank's unread bytes counted as undeliverable, so the link seemed stalled. The existing test passed if the rank had read that message in its previous call.
- **Fix:** The unread bytes of a rank that waits for a lock are undeliverable too (`agent/sandboxes/instance.py`).
- **Test:** `tests/supervisor/test_deadlock_diagnosis.py`, `test_unread_message_of_a_rank_that_waits_for_a_lock_is_no_stalled_link`
