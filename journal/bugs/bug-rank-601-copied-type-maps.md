# RANK-601, RANK-606: a checkpoint copied a datatype for each use

- **Found by:** An independent tester (a language model). bba3f8ca has RANK-601 too.
- **Symptom:** A struct that is rebuilt from `Type_get_contents` has another extent after a restore (RANK-601). With 40 types that derive from one of 200,000 blocks, a takeover raises the supervisor's memory from 200 to 1,172 MiB (RANK-606).
- **Cause:** The tables stored the graph of type maps as trees. MPICH pads a struct only if its fields have different types, which `create_map` decides by identity.
- **Fix:** `saved_type_maps.py` stores each map once, with indices for its children. Tables with maps in place stay readable.
- **Not changed:** Python creates a type's blocks one by one, which took the tester 41 s for 4 million on shared cores.
- **Tests:** `tests/mpi/test_saved_type_maps.py`
