# CORE-102: a partition between two nodes failed the job as a deadlock

- **Found by:** An independent tester (a language model).
- **Symptom:** "deadlock: no rank can continue and no message is in flight" after 10 s of dropped packets, beside an unused spare.
- **Cause:** The comparison of the kernel's byte counts tolerated 2 bytes for each connection, summed over a pair of groups. 64 connections hid a whole message. Unread bytes did not prevent the verdict.
- **Fix:** The counts are exact: Linux counts the SYN only at the initiator, and the agent knows which end it is. One missing or unread byte, or a pending connection, makes it a stalled link.
  There is no verdict without counts, during a wait for the store, or from a supervisor that has not answered since the stall began.
  The engine's own balance was rejected: it shows neither a pending connection, nor which bytes wait for a rank that has exited, so such a deadlock would hang.
- **Cost:** While all ranks of a group are blocked, its agent asks the supervisor four times in each failure timeout.
- **Tests:** `tests/protocol/test_failure_evidence.py`, `tests/agent/test_deadlock_evidence.py`
