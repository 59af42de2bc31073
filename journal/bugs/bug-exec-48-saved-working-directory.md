# EXEC-48: a trial restart wrote into the job's directory

- **Found by:** An independent tester (a language model).
- **Symptom:** A wrapper script put `$PWD` into a namelist once. History files got records twice, with no fault and exit code 0.
  After a restart, the model wrote to its former directory.
- **Cause:** The copies of that file held the first launch's path.
- **Fix:** If a file holds the job's path, that path leads to the trial's directory while the trial runs. A restart updates the path
  in an edited input. A write to an output file under the first launch's path stops the job before the next checkpoint.
- **Later fixes,** after a second tester: the driver's own link counted as an outside write, which turned the last check off. The
  search missed the real path, and now uses the directory's name. A third tester lost output with `pwd -P` behind a symbolic link, so a
  restart now updates the real path in an input too (`test_saved_real_path_is_valid_after_a_resume`).
- **Open:** Any other file keeps the old path, since an edit would change the output. Such a job fails at a restart in another directory.
- **Cost:** Each trial reads the first MiB of each file.
- **Tests:** `test_trial_does_not_write_to_the_saved_path_of_the_working_directory`,
  `test_saved_path_of_the_working_directory_is_valid_after_a_resume`,
  `test_write_to_the_directory_of_an_earlier_launch_stops_the_job`

## Writes to an earlier launch's directory

- **Found by:** A third tester. With `--shared-directory` such a job lost output with exit code 0.
- **Cause:** The check used the record of outside writes, in which every shared copy counts as the job's own. It also knew only
  the first launch's path, and only the names in the current directory, so it missed a new file in both modes.
- **Fix:** The piece lists the paths of all launches, and rank 0 sends those of a shared directory to the other ranks. The file monitor refuses
  a write, a rename or a removal below an earlier one.
- **Cost:** A mere scratch file there stops the job too, and needs `--ignore-file`.
- **Open:** A wrapper's mere removal of a file there, such as a lock, stops the job, although it loses no output.
- **Open:** Reads below such a path are not checked, so an optional file is missing unnoticed.
- **Tests:** `test_write_to_the_shared_directory_of_an_earlier_launch_stops_the_job`,
  `test_new_file_in_the_directory_of_an_earlier_launch_stops_the_job`
