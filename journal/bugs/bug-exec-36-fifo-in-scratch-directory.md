# EXEC-36: a FIFO in a directory from `mkdtemp` stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** "is no regular file" at the first boundary. The fix of EXEC-26 had introduced this.
- **Cause:** An image held only regular files, directories and links.
- **Fix:** It holds the other types too, without content.
- **Cost:** None.
- **Test:** `tests/compiled/test_image_resources.py`, `test_fifo_in_a_scratch_directory_moves_with_the_image`
