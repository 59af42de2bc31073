# CORE-21: a failed load dropped a copy that had been fetched again

- **Found by:** The protocol's simulator, in one of about 58,000 seeds.
- **Symptom:** A node dropped a valid copy, so the newest commit had one copy until the next fetch.
- **Cause:** The load had failed on the corrupt copy that this one replaced, and its verdict named only the bundle. So did the
  verdicts of a publication and of a transfer to a peer.
- **Fix:** A verdict releases only the copy that it is about.
- **Cost:** None.
- **Tests:** `test_seed_keeps_all_invariants[20043813]`, `test_corruption_of_a_replaced_copy_does_not_release_its_successor`
