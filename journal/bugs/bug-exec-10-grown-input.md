# EXEC-10: an input that had grown made an image unrestorable

- **Found by:** An independent tester (a language model).
- **Symptom:** "has changed" at a resume, after an append that the manual allows.
- **Cause:** A restore required the recorded size.
- **Fix:** It accepts a larger file without code if the file monitor watches it, which then compares the earlier part.
- **Cost:** None.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_forcing_file_that_grew_while_the_job_was_stopped_is_restored`
