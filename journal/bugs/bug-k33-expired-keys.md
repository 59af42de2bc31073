# K33: expired S3 keys were retried without end

- **Found by:** The project's own records.
- **Symptom:** A job that nobody watched kept its machines, logged the error and never ended.
- **Rejected:** An exit, which the first test expected. Without the store no outcome can be recorded, the commits in memory would be
  lost, and a provisioner would replace the nodes.
- **Fix:** The job keeps retrying and loads its keys again after each rejection, so a credentials file that appears later lets it finish.
  The rejection is the `message` of its status for as long as it lasts, and so the reason in the `stalled` notification, which needs no store.
  The ranks pause at `--max-loss`, as whenever commits stop.
- **Found under load:** An earlier stall at the same commit had used up the notification. A rejection is now an event of its own.
- **Cost:** The machines stay billed until the user acts.
- **Tests:** `tests/store/test_expired_keys.py`
