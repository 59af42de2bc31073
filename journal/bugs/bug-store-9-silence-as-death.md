# A running job was deleted (STORE-9, TOOL-8)

Found by an independent tester (a language model).

- **Symptom.** One slow heartbeat, a paused coordinator or an import let `clean --delete-job` and `--fresh` delete a live job.
- **Cause.** Only the leader was asked, and 5 s of silence counted as death.
- **Fix.** Up to eight nodes are asked, also without a token. Then records, heartbeats and import leases must be silent for 20 s, and for the failure timeout if a node timed out. Requiring an outcome was rejected: a job that has lost all nodes must stay deletable.
- **Cost.** Deleting a job without an outcome takes 20 s. A job whose nodes are all suspended for longer is still deleted.
- **Test.** `tests/cluster/test_deletion.py`.
