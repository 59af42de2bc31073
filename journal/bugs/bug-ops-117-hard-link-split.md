# OPS-117: an extension split a hard link to a file of set-up

Found by an independent tester (a language model).

- Cause: The source's bytes were copied into set-up's inode, and its other names were moved there with the source's inode.
- Fix: Each of the source's inodes takes at most one of set-up's, first a mapped or open one, and its other names are linked to that.
- Tests: `test_renamed_closed_removed_linked_and_temporary_files_continue`, `test_chain_of_jobs_with_steps_equals_one_directory`
