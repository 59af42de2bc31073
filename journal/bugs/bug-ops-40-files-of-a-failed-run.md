# OPS-40: the log line and the dump of an abort were lost

- **Found by:** An independent tester (a language model), with a model that writes a dump and calls `MPI_Abort`.
- **Cause:** Only commits are published, and a failed job deletes its instances' directories.
- **Rejected:** An upload by the failed instance before it reports the failure. It misses the other nodes' logs, and a crash is retried,
  so only the coordinator knows which failure is the last. A last checkpoint: it would replace a state from which the job can resume.
- **Fix:** The directive that removes the instances after a failure has each node upload its changed files to `failures/RUN/`. The
  outcome waits for that, since the launcher and the provisioner remove the nodes when they see it. A Python rank flushes its files first.
- **Limits:** A file counts as committed if its size and time are the manifest's. Unchanged inputs are compared by content and left
  out, since they may hold a secret. Retries end after four failure timeouts, so that a full store cannot keep a failed job's machines.
- **Tests:** `tests/end_to_end/test_failure_files.py`
