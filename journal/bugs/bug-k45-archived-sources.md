# A new script beside archived sources stopped the job

Found in the project's own records.

- **Symptom.** Set-up copied `*.py` to the output. An unrelated new script stopped the job at the next reclaim.
- **Cause.** Every file that set-up read, or that its search matched, was an input.
- **Fix.** Source code that set-up has only copied to the output with `shutil` is none, since a restore brings back the original copies. Data files are not exempt: steps may use the list of staged files.
- **Cost.** A copy by `cp`, or into an archive, still counts.
- **Test.** `test_script_that_setup_only_archives_may_appear_and_change`.
