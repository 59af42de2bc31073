# PUB-21: `mprotect` failed after a restore

- **Found by:** An independent tester (a language model).
- **Symptom:** `EACCES` for a read-only shared mapping of a file that had been open for writing.
- **Cause:** A restore opened every mapped file read-only.
- **Fix:** The image records the access mode. A capture also unmaps such pages, so that the next write updates the file's time.
- **Cost:** None.
- **Test:** `tests/compiled/test_public_reports.py`, `test_read_only_shared_mapping_can_become_writable`; `tests/compiled/test_image_resources.py`, `test_writes_after_mprotect_survive_resume`
