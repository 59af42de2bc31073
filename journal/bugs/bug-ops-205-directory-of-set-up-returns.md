# OPS-205: a directory that set-up creates and a step removes existed again in the extension

Found by an independent tester (a language model).

- Cause: The import kept all of set-up's directories, since a changed program may need them. It also kept inputs that set-up had renamed.
- Fix: The file server [notes former names](../extension-run-directory.md), and the import removes set-up's directories at those.
- Open: A source that a release has run lacks these notes. A directory that its step has removed and one that only the changed program creates give the same checkpoint. Refusing both would refuse every extension that writes to a new directory. The expected failure is `test_directory_of_set_up_that_a_step_has_removed_stays_removed`.
- Cost: A new table, with at most 256 names for each directory and group.
- Tests: `test_directory_of_set_up_stays_removed_and_a_new_one_is_kept`, `test_unknown_history_of_a_directory_is_refused`
