# OPS-110: a `--job-directory` in another position received the wrong files

Found by an independent tester (a language model): the model started from year 1.

- Cause: Directories were paired by index.
- Fix: They are paired by path, absolute or from the launch directory. A single remaining pair is a move, and any other rest is refused.
- Test: `test_job_directories_are_paired_by_path`
