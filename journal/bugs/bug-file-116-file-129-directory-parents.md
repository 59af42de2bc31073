# FILE-116, FILE-129: a restore changed what `..` means

- **Found by:** An independent tester (a language model).
- **Symptom:** After a takeover, `../forcing` was the file of a new directory with the old name (FILE-116), and `..` of a removed directory was `/` (FILE-129).
- **Cause:** A directory was restored by the text of its path.
- **Fix:** An image has the inodes of each directory's ancestors. The restore checks each, and reaches one that has lost its name by its number below the right parent.
- **Cost:** `FileReference` has a new field. Checkpoints of format version 3 lack it, and are still restored by path.
- **Tests:** `test_directories_and_their_locks_equal_mpiexec_through_faults`, `test_restore_keeps_the_parents_of_a_removed_directory`
