# OPS-201: the files of a `--job-directory` that a correction had added were not imported

Found by an independent tester (a language model).

- Cause: The reader took the directories from record 0, and the correction is in a later record.
- Fix: It takes them from the log's tail. A correction may only add a separate directory, since the imported files have their paths.
- Test: `test_corrected_job_directory_is_imported_and_a_replaced_source_is_refused`
