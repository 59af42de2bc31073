# CI-5: a restored test program once printed other output (open)

- **Found by.** A CI run, in which `test_states_of_one_kind_are_exact_without_privileges[partly_mapped_file]` failed once. Its program reads the bytes of a closed file behind the end of a shared mapping, between restores.
- **Symptom.** The output differed from that of the uninterrupted run, with nothing on standard error. The assertion showed neither the differing line nor the exit code. So an inexact restore is not excluded.
- **Attempts.** It did not recur in 96 runs of the test, in about 730 runs of its plan by 60 parallel processes, or in about 390 with four captures a step at random instants.
  One guess was that `mincore` reports a page as absent while the kernel migrates it. No page was absent in 150,000 calls on 20,000 pages each, while the kernel migrated 1.5 million pages of any process.
- **Change.** Only the message: `check_result` now prints the differences and the exit codes. The test is as strict as before.
