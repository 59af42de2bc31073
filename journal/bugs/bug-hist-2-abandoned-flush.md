# HIST-2: an abandoned flush kept its space in the store

- **Found by:** An independent tester (a language model).
- **Symptom:** `stop` and the finish retried ENOSPC on a store with room for 3.3 checkpoints.
- **Cause:** The log still named the abandoned flush, and garbage was collected only after a store commit.
- **Fix:** An `abandon` record retires it before the last flush, and its pieces are then deleted.
- **Cost:** One more record kind.
- **Tests:** `test_abandoned_flush_is_deleted_before_the_last_one_is_stored`
