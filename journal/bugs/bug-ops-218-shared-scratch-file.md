# OPS-218: upgraded ranks read each other's scratch file

- **Found by.** An independent tester (a language model).
- **Symptom.** Ranks that used one name in `job.output_directory` within a step got wrong results.
- **Cause.** Each released rank had its own directory, and a checkpoint has no trace of such a file.
- **Fix.** The file server records the writers of each output path in its tables, and stops the job when a path has two and one of them reads, removes or renames it. Any other file with two writers had to have equal bytes under the release. The target of a rename or a link counts as written. A request has only a thread's id, so the server of an upgraded Python job gets a `/proc` of the sandbox, and finds the rank by the session or the ancestors.
- **Earlier attempts.** The first stopped at every second writer, which refused programs that the release's manual allows. The second was an audit hook that left links, and saw no native code, no child and no rename's target. A directory for each rank is no way out: the releases showed all ranks' files after `job.run`, and translated paths in messages.
- **Cost.** In an upgraded Python job, each open in the shared tree reads a `status` file, and each output path takes up to two calls for each writer, and rows that stay until the end. An open with `O_RDWR` counts as a read, so ranks that all write one file through Fortran or HDF5 are stopped too. Other jobs have none of this.
- **Test.** `test_scratch_file_of_one_name_on_two_ranks_stops_the_job`, `test_writers_of_a_scratch_file_are_known_after_a_resume`, `test_files_that_all_ranks_create_or_write_alike_are_accepted`.

**Limit:** an `O_EXCL` open of another rank's file fails in the kernel after a lookup, so the server does not see it. An audit hook still reports Python's, but native code's is not counted. `test_native_exclusive_open_of_one_name_on_two_ranks_is_exact_or_stopped` is expected to fail.
