# OPS-605: a damaged receipt failed every resume

- **Found by:** An independent tester (a language model).
- **Cause:** Receipts and a publication's progress records only save work, but their `CorruptDataError` failed the job.
- **Fix:** Damaged ones count as absent. A removed file that only such a receipt names moves to `unknown-output/`. The first group also trusts its own memory of a share that it has executed, since it would otherwise wait for that record for ever.
- **Test:** `tests/file_storage/test_publication_faults.py`.
