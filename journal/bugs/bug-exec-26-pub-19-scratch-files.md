# EXEC-26 and PUB-19: files from `mkstemp` stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** An open one was refused, and a closed one was unknown after a reclaim.
- **Cause:** Only the node's file monitor knew them.
- **Fix:** An image holds the files and directories from `mkstemp` and `mkdtemp`, and a restore creates them at their paths.
- **Cost:** They count towards the size of every checkpoint. The old node keeps its copies.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_mkstemp_scratch_file_from_setup_survives_reclaim`; `tests/compiled/test_image_resources.py`, `test_scratch_files_move_with_the_image`

A directory with a fixed name that a lost step had left stopped the job. Its first file now marks it with the job and
  rank in an extended attribute, and the repeated `mkdir` removes a directory with that mark. One without it may be
  another program's, and still stops the job. Test: `test_scratch_directory_with_files_of_a_lost_node_is_created_again`.

The file monitor now sets the mark right after the `mkdir`, so it covers an empty directory too. Test:
`test_empty_scratch_directory_of_a_lost_node_is_created_again`.
