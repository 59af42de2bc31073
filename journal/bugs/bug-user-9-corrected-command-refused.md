# USER-9: a corrected command after an import was refused

Found by an independent tester (a language model).

- Cause: The import's commit is at no boundary, so the coordinator took a cut at once. At step 0 that preceded the launch, and the job then counted as started.
- Fix: No such cut is taken. The advice to use `--restart-from` is given only if the job has a readable checkpoint.
- Test: `test_corrected_command_is_accepted_and_a_file_staged_since_is_named`
