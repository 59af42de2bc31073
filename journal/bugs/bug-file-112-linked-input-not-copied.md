# FILE-112: a small input that a publication had read first got no copy

- **Found by:** An independent tester (a language model).
- **Symptom:** A later edit of that input failed the job at the finish.
- **Cause:** The publication created the span's final record, without storing its blocks.
- **Fix:** A rank's first read stores the blocks and marks the record. Its digests stay as they are.
- **Cost:** None.
- **Tests:** `test_input_that_a_publication_has_read_first_gets_a_copy`
