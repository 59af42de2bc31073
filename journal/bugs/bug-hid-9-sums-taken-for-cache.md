# HID-9: an object with sums was taken for a cache

- **Found by:** An independent tester (a language model).
- **Symptom:** `if x is None: x = Diagnostics()` ran again after a restore if one attribute was unsavable, and the mean covered only later steps.
- **Cause:** The recomputed value was compared only if its inputs changed, and a block that tested the key through a local flag was overlooked.
- **Fix:** Every recomputed value that shows its numbers is compared. An instance whose attributes steps accumulate is no cache.
- **Cost:** A cache with scratch arrays beside an unsavable value stops the job.
- **Test:** `test_created_object_is_exact_or_named`
