# CI-4: an upgraded job that finished quickly was extended from its released checkpoint

- **Found by.** A CI run, in which `test_released_checkpoint_is_no_final_state_of_an_upgraded_job` failed once. The test was right.
- **Symptom.** `--restart-from` a job that had finished with `--skip-final-flush` imported the checkpoint from before the upgrade, with exit code 0.
- **Cause.** The fix of OPS-112 took a second cut as the evidence that the job had run, since the first is at the launch. But a cut is abandoned if the ranks exit before it is saved, and the exit is then cut 1.
  That explanation comes from the code: the run's log was cut off before the upgraded job's events.
- **Fix.** A finish by this version, a final commit and a higher step are evidence too. The other readers of a cut's number 1 only refuse or schedule.
- **Cost.** None.
- **Test.** `test_progress_since_upgrade_is_recognized`. The test that failed is unchanged.
