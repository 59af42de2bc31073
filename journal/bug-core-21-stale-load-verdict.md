# CORE-21: a failed load drops a copy that has been fetched again (open)

- **Found by:** The protocol's simulator, in one of 100,000 seeds.
- **Symptom:** A node dropped a valid copy, so the newest commit had one copy until the next fetch.
- **Cause:** The load had failed on the corrupt copy that this one replaced, and its verdict names only the bundle.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** An expected failure: `test_seed_keeps_all_invariants[20043813]`
