# CORE-103: a partition between two file servers failed the job

Found by an independent tester (a language model), who dropped the packets between a writer's node and the file's home. The job stalled beside a spare, and failed as one that cannot be saved.

**Cause.** Nothing watched those connections, and the waiting thread counted as the program's obstacle.

**Fix.** The agent reports a connection whose bytes stay unacknowledged for 2 failure timeouts, which leads to a rollback and then to an eviction. A cut that waits for a peer for half of `--max-loss` rolls back.
See [the design](../waits-in-file-calls.md).

**Tests.** `test_link_fails_only_if_its_bytes_stay_unacknowledged` in `tests/file_storage/test_waits.py`, and `test_call_that_a_peer_never_answers_leads_to_a_rollback` in `tests/simulation/test_files.py`.

**Cost.** One `getsockopt` for each such connection at each sample.
