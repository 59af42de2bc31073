# OUT-10: a spare created a removed scratch file again

Found by an independent tester (a language model).

- **Symptom.** Steps wrote parts with fixed names to the temporary directory, and every tenth step merged and removed them. With a spare on the
  same machine, step 0's part entered a later merge, with exit code 0.
- **Cause.** The spare repeats step 0 while the original runs. The check for a conflict covered only files that exist.
- **Fix.** The original records the machine and directory of each such file. If it is absent there, the spare's call is refused. The tester's cases are exact.
- **Regression.** Another tester showed a needless relaunch if another rank's set-up removes the file. Only files that exist after step 0 count now.
- **Cost.** A takeover on that machine then relaunches all ranks. Nodes with their own disks are not affected.
- **Limit.** The original can remove the file between the check and the spare's call.
- **Test.** `tests/rank/test_recreated_files.py`.
