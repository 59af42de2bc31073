# USER-7: queries of groups and topologies made NWChem 50 times slower

- **Found by:** an independent tester (a language model).
- **Symptom:** NWChem took 37 s against 0.7 s under `mpiexec`. Global Arrays makes five calls on groups for each access.
- **Cause:** Each such call was a round trip to the supervisor.
- **Fix:** [Memos, a pool of freed objects, and some native routines](../calls-in-the-rank.md).
- **Test:** `tests/mpi/test_queries.py` and `tests/mpi/test_repeated_calls.py`.
- **Cost:** Up to about 6 MiB of the supervisor's memory for each rank. The saved tables have the further field `pool`.
