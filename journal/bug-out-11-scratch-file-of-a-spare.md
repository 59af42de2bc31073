# OUT-11: a step's glob finds a spare's scratch file of step 0 (open)

Found by an independent tester (a language model).

- **Symptom.** Steps wrote parts with a process id in their names to the temporary directory, and every tenth step merged and removed them.
  With a spare on the same machine and no fault, a merge had step 0's record twice, with exit code 0.
- **Cause.** The spare repeats step 0 under its own id and marks that file as a copy, but the original process filters its globs only after
  `job.run`. If the original has already removed its file, the spare marks nothing.
- **Test.** `tests/rank/test_scratch_merges.py`.
