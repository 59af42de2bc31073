# PUB-8: an open file lost its writes once its first name was removed

- **Found by:** An independent tester (a language model).
- **Symptom:** An empty output file and exit code 0, with no fault.
- **Cause:** The suffix "(deleted)" in `/proc` was taken to mean that the file has no name.
- **Fix:** The file is found by its inode in the working directory.
- **Cost:** A listing of that directory at each boundary while such a file is open.
- **Test:** `tests/compiled/test_public_reports.py`, `test_open_file_whose_first_name_was_unlinked_keeps_later_records`
