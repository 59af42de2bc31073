# HID-5, HID-6, HID-11: ordinary lazy initialisation stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** A pool, a module or a persistent request that a later step created stopped the job at a restore, and so did the release of the previous figure, dataset or directory. `6543837` ran these programs.
- **Cause:** The fix of PY-17 put a placeholder in place of whatever was not a recognised cache.
- **Fix:** Patterns, structs, thread pools, modules, closed datasets and persistent requests are saved by their arguments. `getattr`, `or` and `except AttributeError` count as tests of a cache. A placeholder can be released.
- **Cost:** None.
- **Test:** `test_created_object_survives_a_reclaim`
