# K42: a fault test of process images failed once with repeated lines

- **Found by:** The project's own records: one failure at a load of 90, with equal files. Its output was not kept.
- **Attempts:** The unchanged test passed 31 of 31 runs, 30 of them six at a time on four cores. A reading of the step markers, the
  line follower and the line filter found no way to repeat a line. Under images a line's step is a count of collectives, so timing does not change it.
- **Probable cause:** A defect of the test. `wait_for_commit` compares the model's step with `committed_step`, which under images counts
  about 2.3 collectives for each of them, so it waits for no progress. If the save after the squeeze misses its notice of 1.5 s, the job rolls
  back, and the gate can end the model before steps that it has already printed. The lines then exceed the reference's, and the files are equal.
- **Reproduction:** A copy of the test with a notice of 10 ms, 8 s after the start, failed in that way, with 65 extra lines. With the fix it
  passed. Each ran once. That the original failure had this cause is not proven.
- **Fix:** The test opens the gate only after the model has passed its highest earlier step. Its faults, limits and assertions are unchanged.
- **Cost:** None.
- **Test:** `test_reclaim_crash_sudden_loss_total_loss_and_squeeze`
