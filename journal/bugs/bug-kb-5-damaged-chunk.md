# KB-5: one damaged chunk in the store ended the job

- **Found by:** An independent tester (a language model).
- **Symptom:** Seven of nine jobs stopped by name, whichever checkpoint they resumed.
- **Cause:** No other copy was tried, and no commit was revoked.
- **Fix:** [It is repaired, or computed again](../damaged-chunks.md). At first that fallback skipped the checkpoints of `--keep`.
- **Cost:** None without damage.
- **Tests:** `tests/faults/test_damaged_chunks.py`, `tests/file_storage/test_damaged_chunks.py`, `test_corrupt_chunk_of_the_source_is_never_imported`
