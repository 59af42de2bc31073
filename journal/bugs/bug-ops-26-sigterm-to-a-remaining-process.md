# OPS-26 (open): SIGTERM to all processes of a node ends a process that outlives its rank

- **Found by:** An independent tester (a language model).
- **Symptom:** The half-written file of a background process is published, with exit code 0.
- **Cause:** Only the rank's handler checks for the node's signal, and the rank has exited.
- **Failed attempt:** The ranks' parent reported a rank as killed if it had reaped an orphan and had got SIGTERM since the rank's start. Another tester found rollbacks for orphans that the signal had not ended. Worse, a program's own signal to its process group looks the same (OPS-30), so a job without faults never ended. Counting only a signal after the rank's exit would not help: a background script with `trap 'kill 0' EXIT` sends one. The attempt was undone.
- **Test:** `test_process_that_outlives_its_rank_is_started_again`, expected to fail
