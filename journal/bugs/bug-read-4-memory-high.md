# READ-4: the cache ignored `memory.high`

- **Found by:** An independent tester (a language model), by reading.
- **Cause:** Only `memory.max` was read, so under Slurm or systemd the cache could grow into the range in which the kernel throttles the job.
- **Fix:** The lower of both counts.
- **Test:** `tests/agent/test_resource_limits.py`, on copies of the files.
