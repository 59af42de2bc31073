# FILE-126: a takeover shrank a mapped file

- **Found by:** An independent tester (a language model).
- **Symptom:** A page that another node had appended gave SIGBUS after a restore.
- **Cause:** The server raised the kernel's size, but saved the one from its last lookup.
- **Fix:** It records the raised size apart from the attributes, which an older reply could overwrite, and saves the larger.
- **Cost:** None. A checkpoint of format version 3 keeps the size that it has.
- **Tests:** `test_restore_keeps_the_size_to_which_another_group_has_extended_a_mapped_file`
