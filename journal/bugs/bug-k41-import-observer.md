# K41: a fault test failed once in CI

- **Found by:** CI.
- **Symptom:** `test_pauses_within_the_timeout_cost_no_step` failed on [`28aaeeb`](../unreleased-experiments.md), although its job had finished.
- **Cause:** No race in the protocol. That commit's `ImportObserver` raised `ValueError` in `sys.meta_path.index(self)` during an import in pytest's own process, where it was no longer in that list.
- **Fix:** None is needed: the observer is not in the product, whose only finder does not search `sys.meta_path`. A failed test now prints the status and the newest events of its job.
- **Cost:** None.
- **Test:** The same test, unchanged.
