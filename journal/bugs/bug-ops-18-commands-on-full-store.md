# OPS-18: commands did not reach a job whose store was full

- **Found by:** An independent tester (a language model).
- **Symptom:** `drain` blocked for 100 s despite `--timeout`. After a minute `status` showed an old step and no coordinator.
- **Cause:** The check for a copied store used the long retries, which the fixes of OPS-12 and OPS-15 introduced. A successor that cannot write its record is not in the log.
- **Fix:** The check uses short retries, and a former coordinator forwards a request for the status. That failed once it had exited, as a second tester found, so a command now also asks up to seven nodes of the stored status for the successor. Nodes that joined while the store was full cannot be found.
- **Cost:** None.
- **Test:** `test_identity_check_does_not_wait_for_a_store_that_rejects_writes`, `test_status_reaches_a_coordinator_that_cannot_record_itself`, `test_commands_reach_the_successor_of_a_coordinator_that_left_on_a_full_store`
