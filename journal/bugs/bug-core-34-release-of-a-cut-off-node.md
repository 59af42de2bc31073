# CORE-34: provisioning released a cut-off node that could hold last copies

- **Found by:** A lead from reading the code. It was reproduced with the provisioner and a directory store, not on a cluster.
- **Symptom:** A new coordinator at once released a machine that had been absent for its grace period, although it still wrote heartbeats.
  That period is only 2 failure timeouts for a draining or warned node.
- **Cause:** A writer is known to be alive only after two reads, and the provisioner decided after the first.
- **Fix:** An absent machine is released only after this coordinator has watched its heartbeat for a failure timeout.
- **Cost:** After a change of coordinator or a store outage, a dead machine is released a failure timeout later.
- **Test:** `test_new_coordinator_releases_an_absent_machine_only_if_its_heartbeats_have_stopped`
