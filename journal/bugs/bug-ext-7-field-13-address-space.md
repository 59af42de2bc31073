# EXT-7, FIELD-13: agents and ranks crashed under `ulimit -v`

- **Found by:** An independent tester (a language model).
- **Symptom:** Under 64 GiB, `doctor` passed and the agents died with ENOMEM. With 16 GB in a wrapper, each rank aborted with "cannot map the engine".
- **Cause:** The page store reserved the machine's RAM as private writable memory, which strict overcommit also charges. The MPI arenas took 256 GiB.
- **Fix:** The reservation is inaccessible, and both follow the limit: the cache takes half of what the agent leaves, and an arena 1/16 of its rank's. If a program lowers its limit after `MPI_Init`, the tracer unmaps the unused middle of the arena. `doctor` and the preflight check refuse a limit below the [measured minimum](../preflight.md#address-space).
- **Cost:** Under a limit, a rank has less room for unreceived messages, and says so when that runs out. Setting RLIMIT_AS stops the thread twice, and took 111 to 167 µs instead of 0.3 µs ([measured as here](bug-rank-403-restarted-sleep.md#cost-of-the-stops)).
- **Test:** `tests/faults/test_resource_shortages.py`, `tests/agent/test_resource_limits.py`. Strict overcommit was not run; `ulimit -d` counts the same mappings.
