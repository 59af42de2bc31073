# Scratch files whose paths differ between processes were lost

Found by an independent tester (a language model).

- **Symptom.** After a takeover a merge lacked records, with exit code 0, if the directory was named by a process id or a UUID or was in `/dev/shm`, if a variable held a path below the earlier process's `mkdtemp`, or if the file was spooled. A lost large file was skipped after `exists`, and an open HDF5 file was read through its handle.
- **Cause.** Only `tempfile`'s names on disk were matched between processes, and a loss was reported only at an open.
- **Fix.** Set-up's other directories are matched by their names, and a process id or a UUID of set-up in a later name is replaced. A file that is intact on the same disk is hard-linked. An earlier path is a symbolic link on another disk; on the same disk, what steps write there is linked into the new directory. A lost file gets a placeholder after `job.run`. Spooled files move to disk.
- **Regression.** At first any lost file that a library had open stopped the job after its last step, scratch too. For h5py only a use does now. NetCDF's objects are native, so their use cannot be observed.
- **Regression,** found by another tester: a listing or a rotation in a directory for logs stopped the job. Outside the temporary directory only reads count now, and so they do in steps for another process's file. For a lost file that gave a step the placeholder's size, and was undone. An empty placeholder was skipped after `getsize`, so it has a size.
- **Times and other ranks' UUIDs.** Numbers of six or more hexadecimal digits in the program's variables after step 0 are paired by the variable's name, and replaced in the files' names unless the restore has changed the variable. That replaces a wrapper of `uuid4`. Replacing any constant part of a series of names was rejected, since it would also move the files of a batch that a step has named.
- **Regression,** found by an independent tester: a step's own time shared a prefix with set-up's timer, so its file was renamed and merged twice. Floats and `datetime` no longer count, only a UUID may be shortened, and all names of a series must have the value.
- **The current directory.** Its listings were ignored, since imports make them too. The rank now reports the program's own searches.
- **Later fixes.** A prefix of `tempfile` whose length differs between processes matched no root, and then another root of that length (found by an independent tester). Such roots are now paired in order.
- **A process id before the time** was replaced first, and the time then matched nothing (found by an independent tester). Both are now replaced together; see `test_merge_has_each_scratch_file_once`.
- **Regression,** found by an independent tester: a renamed file keeps its earlier path, which the state may hold, so a pattern without the value found it twice. That path is now marked on the disk, and `glob` omits it on every rank. So it does the copies that a lost step or a spare's step 0 has left. Any other listing cannot be filtered, since its pattern is unknown; reading both paths after one is an error.
- **A directory with a fixed name** hides its files from the renaming, so a pattern with the process's id misses them. Renaming them was undone: an independent tester found that their second paths broke programs that count, move or archive the files.
- **Times that no variable shows.** A glob after `job.run` that has the digits of this set-up's time, and misses files that differ only in numbers, is an error. Renaming on that evidence was rejected: `2027` is a year and a time of day.
- **A lost step's own time** or `mkstemp` gave its file a name that the repetition did not overwrite. Such a file now gets its step as an extended attribute, and a restore removes it.
- **Further process ids** (found by an independent tester): another rank's after a broadcast time, a padded one and a second one are replaced too.
- **A removed file of step 0** was present again, since each process repeats that step and no piece had the removal. A piece now lists such files, and a process removes its own before its first step, unless something has written it since. A step's glob also showed the earlier process's copy if the rank had no other temporary file. Tests: `test_removed_file_of_the_first_step_is_absent_after_a_restore` and the three after it.
- **Duplicates in a directory with a fixed name,** found by an independent reviewer (a language model): after a node loss a glob merged 50 records instead of 40, with exit code 0. The lost steps' files stayed, and the replacement wrote them again under its own process id. The test case that showed it had been weakened when the renaming was undone, and is restored. A file that a step creates there with an identifier of the process now gets its step as an extended attribute, and a restore in another process removes it. The attribute's name has a hash of the path, and a renamed file gets one only if this process created it, so no file of another owner is removed. A glob also omits the earlier process's copy of a file of step 0, unless steps have changed it. That costs two attributes per such file, and a walk of the directory per restore. Tests: `test_glob_finds_each_file_in_a_fixed_directory_once`, the three after it, and `test_merge_of_a_fixed_directory_has_each_scratch_file_once_after_a_node_loss`.
- **Still open in such a directory.** A file with the id that several steps rewrite or extend exists once per process, which only the renaming would prevent. A lost step's file also stays if the node fails between its creation and the write of the attribute.
- **Still open.** A short number that is no time, such as a hexadecimal process id, since nothing tells it from a batch's number. A count of a listing includes a renamed file twice, and on another disk its earlier path is a symbolic link, which a move or an archive keeps. Those two were found too late for an attempt.
- **Still open after an import or an upgrade** (found by an independent tester, too late for an attempt). An imported piece has no paths of set-up, so a file of step 0 with a process id is merged twice. That also happens when a job of 6543837 is resumed. Its pieces have no temporary files, so a merge of a `mkdtemp` directory had 48 of 70 records. See `tests/rank/test_scratch_merges.py`.
- **Rejected.** Replacing the earlier directory by a link, or rewriting restored strings: other ranks use that directory if it was broadcast, and `rmtree` refuses a link.
- **Cost.** Each checkpoint calls `stat` on the rank's files in an outside directory of set-up whose name has a digit. A process walks its variables up to twice more at its start.
- **Test.** `tests/rank/test_temporary_files.py`. The duplicates show in `test_glob_without_the_identifier_finds_each_file_once` and `test_merge_on_another_rank_has_each_scratch_file_once`.
