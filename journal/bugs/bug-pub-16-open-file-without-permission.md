# PUB-16: an open file of mode 0444 could not be restored

- **Found by:** An independent tester (a language model).
- **Symptom:** The job and every resume failed with `EACCES`.
- **Cause:** A restore opens the file again, under its present mode.
- **Fix:** The owner's permissions are added for the duration of that call.
- **Cost:** None.
- **Test:** `tests/compiled/test_public_reports.py`, `test_open_output_file_without_write_permission_survives_reclaim`
