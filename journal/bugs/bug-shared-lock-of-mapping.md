# A restore dropped a mapping's shared lock if a descriptor had an equal one

- **Found by:** `test_generated_states_are_exact`, which failed now and then. No release had this code.
- **Symptom:** After a restore, an exclusive `flock` on a `/dev/shm` file succeeded, though a mapping still held a shared one.
- **Cause:** The capture probed the file, and took a shared lock that it found for the descriptor's.
- **Fix:** The descriptors' locks are released during the probe, while all processes are frozen.
- **Cost:** None.
- **Tests:** `test_shared_lock_of_a_mapping_is_saved_beside_a_descriptors`
