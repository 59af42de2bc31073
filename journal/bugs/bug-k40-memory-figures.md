# K40: the memory figures had never run under a limit

- **Found by:** The project's own records.
- **Symptom:** With 200 MB of state, a limit of 7 times that plus 150 MB and no disk, the job was refused.
- **Cause:** The default budget kept a reserve of 15%. The trial also showed that a disk mounted over a tmpfs made all
  of that disk count as memory.
- **Fix:** The reserve shrinks to 5% if the copies fit only then, which gives 7.4 times the state, beside the processes
  themselves. Hidden mounts are ignored. The limit was emulated with mock control group files and a sampled sum of
  anonymous and shared memory; no kernel enforced it.
- **Cost:** A smaller reserve on nodes without a disk.
- **Tests:** `test_reserve_shrinks_if_the_copies_fit_only_then`, `test_disk_that_is_mounted_over_a_tmpfs_is_not_memory`
