# OUT-11: a step's glob finds a spare's scratch file of step 0 (open)

Found by an independent tester (a language model).

- **Symptom.** Steps wrote parts with a process id in their names to the temporary directory, and every tenth step merged and removed them.
  With a spare on the same machine and no fault, a merge had step 0's record twice, with exit code 0.
- **Cause.** The spare repeats step 0 under its own id and marks that file as a copy, but the original process filters its globs only after
  `job.run`. If the original has already removed its file, the spare marks nothing.
- **Failed attempt.** Filtering every process's globs in steps made the tester's three cases without a fault exact, but not the one with a
  resume, where the spare starts after the removal. It also hid a step's own file: with a time in the names, a later step can write the
  path that the spare has marked. A merge that is exact today then lacked that record, with exit code 0.
- **Also missing.** The spare marks its file only after step 0, so no filter covers the time until then.
- **Rejected.** Refusing a spare's new temporary files on the original's disk would relaunch all ranks for any scratch file with a process id.
- **Test.** `tests/rank/test_scratch_merges.py`.
