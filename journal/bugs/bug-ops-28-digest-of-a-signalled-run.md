# OPS-28 (open): a peer stores the digest of a state that the node's SIGTERM has changed

- **Found by:** An independent tester (a language model).
- **Symptom:** A native handler that a step installs gets the node's signal, and changes a message to another node. The rank ends and the job rolls back, but then fails with "computed a different state". A resume needs `--ignore-divergence`. The late cases of OPS-27 can change a message likewise.
- **Cause:** A rank tests only its own node for the signal before a digest. The peer's digest is stored as the original.
- **Rejected, without an implementation:** A record in the store that invalidates the run's digests. The node can end before it writes the record, and a run that is itself a repetition fails before that. The record would also turn off the comparison of the next restore. A test before each message reads `/proc` every time.
- **Test:** `test_native_handler_that_changes_a_message_does_not_fail_the_job`, expected to fail
