# K29: a slow step failed the job

- **Found by:** The project's own records.
- **Symptom:** A working step of over 10 minutes, or a merge of over an hour, failed three times and stopped the job.
- **Cause:** Each retry had the same timeout.
- **First fix:** The default timeout doubles at each retry, and is at least twice the longest recent step. That only moved the limits to 40 minutes and 4 hours.
- **Fix:** The default timeout does not run while a process of the node has used 2% of a core within the last minute. The agent prints the
  rank's stack, and `--notify-command` reports the stall. The test is per process, since the wake-ups of many waiting ranks add up.
- **Cost:** Nothing tells a long step from a rank that spins, so that one runs until the user acts, as under `mpiexec`, unless `--step-timeout` is given.
- **Limit:** With the client or markers, waiting ranks spin in the model's own MPI library. There the doubling timeout stays.
- **Tests:** `test_default_step_timeout_adapts_to_slow_step_or_merge`, `test_ranks_compute_until_a_minute_after_their_last_use_of_a_core`
