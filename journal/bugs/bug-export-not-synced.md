# A trace of `export` had no fsync

Found by an independent tester (a language model).

- Cause: It only renamed its files.
- Fix: It syncs the files, renames them, and syncs the directories.
- Test: `test_files_are_synced_before_their_rename_and_directories_after`
