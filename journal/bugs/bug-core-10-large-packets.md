# CORE-10: a link that dropped large packets failed the job

- **Found by:** An independent tester (a language model).
- **Symptom:** "giving up after 3 attempts: messages between ranks do not arrive".
- **Cause:** The stall counted as the program's failure, since nothing showed which link it was.
- **Fix:** Agents of blocked ranks report the kernel's byte counts per peer. Bytes that were sent and have not arrived
  name the link. The first stall rolls back, and the second evicts one end. Ranks that poll instead of blocking are not
  covered.
- **Cost:** A deadlock is reported half a failure timeout later.
- **Tests:** `test_link_that_drops_large_packets_does_not_fail_job`
