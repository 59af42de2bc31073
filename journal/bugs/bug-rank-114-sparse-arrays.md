# RANK-114: checkpoints with large, sparsely used arrays could not be restored

Found by an independent tester (a language model). Three `calloc`s of half the memory each committed, and every restore failed with ENOMEM.

- Cause: The kernel merges adjacent mappings, and refuses only a single request above memory plus swap. The restore mapped each merged area with one call.
- Fix: It maps an accounted area in parts of 1 GiB, which merge again. System V segments get `SHM_NORESERVE`. A restore also runs with the hard limits as soft ones, and a capture waits unless 16 mappings are free.
- Same area, seen once: `mremap` gave EFAULT on a mapping that had a read-only part at the cut, since that part was restored unaccounted and never merged again. An area that was ever writable is now mapped writable, and protected last.
- Tests: `test_adjacent_arrays_may_exceed_the_memory`, `test_states_of_one_kind_are_exact[protected_part]`, `tests/compatibility/test_version_3_limits.py`.
