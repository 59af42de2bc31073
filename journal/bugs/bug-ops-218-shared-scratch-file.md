# OPS-218: upgraded ranks read each other's scratch file

- **Found by.** An independent tester (a language model).
- **Symptom.** Ranks that used one name in `job.output_directory` within a step got wrong results.
- **Cause.** Each released rank had its own directory, and a checkpoint has no trace of such a file.
- **Fix.** An audit hook leaves links in a shared directory, and stops the job when a file has two writers and one of them reads, removes or renames it. Any other file with two writers had to have equal bytes under the release. A first version stopped at every second writer, which refused programs that the release's manual allows.
- **Cost.** Three operations of the file system for each output path of an upgraded Python job, and a link that stays until its end.
- **Test.** `test_scratch_file_of_one_name_on_two_ranks_stops_the_job`, `test_files_that_all_ranks_create_or_write_alike_are_accepted`.

**Open:** native code and children raise no audit event (`test_scratch_file_that_native_code_writes_is_exact_or_stops_the_job`). The file server would have to record each file's writers. A directory for each rank is no way out: the releases showed all ranks' files after `job.run`, and translated paths in messages.
