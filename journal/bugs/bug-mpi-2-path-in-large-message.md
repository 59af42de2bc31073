# MPI-2, PY-10: an output path in a large message kept the sender's directory

- **Found by.** An independent tester (a language model).
- **Symptom.** Files written after a reclaim were missing, with exit code 0.
- **Cause.** Pickles above 64 KiB were not relocated, and messages above 1 MiB not checked.
- **Fix.** Both limits are removed.
- **Cost.** One substring search of each pickled message.
- **Test.** `test_output_path_in_large_broadcast_survives_reclaim`, `test_long_list_of_output_paths_in_message`.
