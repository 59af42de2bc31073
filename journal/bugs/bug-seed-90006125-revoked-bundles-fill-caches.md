# Commits that a lost chunk had revoked filled the caches

- **Found by:** The simulator, seed 90006125, once it generated lost chunks.
- **Symptom:** After a start from step 0, nodes with small caches refused the new replicas, and a commit took 45 s instead of 3.
- **Cause:** The nodes keep a revoked commit until a commit goes beyond it. A lost chunk revokes several at once, and none can ever be used.
- **Fix:** The nodes release those. The store keeps its copies as before.
- **Test:** That seed in `tests/simulation/failed_scenarios.jsonl`.
