# PY-22: a `FileHandler` with `delay=True` and mode `w` stopped the job

- **Found by.** An independent tester (a language model).
- **Symptom.** The first checkpoint after its first record refused the open file.
- **Cause.** A replacement's handler would have truncated the file at its own first record.
- **Fix.** A checkpoint holds whether the handler has opened its file. The restored handler then appends.
- **Cost.** None.
- **Test.** `test_delayed_file_handler_in_write_mode`.
