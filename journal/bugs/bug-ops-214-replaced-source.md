# OPS-214: an extension kept the result of a source that had been computed again

Found by an independent tester (a language model): the command said "already finished", and exited with 0.

- Cause: The source's id was compared only until the first checkpoint.
- Fix: It is compared whenever the job is finished or stopped. A node that joins a running job does not need the source.
- Test: `test_corrected_job_directory_is_imported_and_a_replaced_source_is_refused`
