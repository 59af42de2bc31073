# OPS-308: an upgraded Python job ended with a warning about the runtime's own links

Found by an independent tester (a language model), with the solver example of `bf84b0a`.

- Symptom: "output/ lacks 9 symbolic links", with paths below `/tideover/import`. The output was complete.
- Cause: The check of OPS-218 keeps links there, and the warning ignored that the directory is unpublished.
- Fix: Links in unpublished directories are not reported.
- Test: `test_files_that_all_ranks_create_or_write_alike_are_accepted`
