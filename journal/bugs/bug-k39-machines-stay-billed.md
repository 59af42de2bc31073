# K39: machines stayed billed if the coordinator died during the final release

- **Found by:** The project's own records.
- **Symptom:** No node released the remaining machines.
- **Cause:** Only the coordinator did, and the other agents had exited.
- **Fix:** An agent on a requested machine waits for its release, and after 6 failure timeouts runs the command itself.
- **Cost:** Such an agent exits later.
- **Test:** `test_machine_releases_itself_if_the_coordinator_dies_during_the_release`
