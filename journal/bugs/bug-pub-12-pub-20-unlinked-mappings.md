# PUB-12 and PUB-20: mappings of unlinked files

- **Found by:** An independent tester (a language model).
- **Symptom:** Stale data with exit code 0, or a traceback if the mapping was longer than the file.
- **Cause:** Such a mapping became anonymous memory, and all its pages were read.
- **Fix:** If the process has a descriptor of the file, a restore maps that. Otherwise the image holds the pages up to the end of the file. A collective in which two ranks share such a file, and one can write it, is no boundary.
- **Cost:** None.
- **Test:** `tests/compiled/test_public_reports.py`, `test_mapping_of_unlinked_file_shows_writes_through_descriptor`; `tests/compiled/test_image_resources.py`, `test_unlinked_file_survives_restore`
