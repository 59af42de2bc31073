# EXEC-12 and PUB-11: mappings stayed in the old shared directory

- **Found by:** An independent tester (a language model).
- **Symptom:** After rank 0 had moved, a mapping showed stale data with exit code 0, or stopped the job.
- **Cause:** Survivors moved only their descriptors to the new copy.
- **Fix:** They map the new files too, and keep their private pages.
- **Cost:** None.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_read_only_shared_mapping_in_a_shared_directory_survives_reclaim`; `tests/compiled/test_public_reports.py`, `test_mapping_in_shared_directory_shows_writes_after_reclaim`
