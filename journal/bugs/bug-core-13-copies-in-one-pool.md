# CORE-13: both copies stayed in one pool after a rollback

- **Found by:** An independent tester (a language model).
- **Symptom:** A replacement in the surviving holder's pool left a piece in one pool until the next checkpoint.
- **Cause:** Copies were counted without their pools.
- **Fix:** After a restore, the owner's partner in another pool fetches one more copy.
- **Cost:** One transfer.
- **Tests:** `test_piece_has_holders_in_two_pools_after_rollback`
