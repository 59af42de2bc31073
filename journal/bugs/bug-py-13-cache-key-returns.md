# PY-13: a cache kept the data of step 0

- **Found by.** An independent tester (a language model).
- **Symptom.** `if month != loaded` used the first year's forcing after a reclaim in the same month of a later year.
- **Cause.** A replacement kept step 0's key and value, and the key was equal.
- **Fix.** Lazy xarray objects are saved. For a value that cannot be, the key is restored as an object that is unequal to everything. A
  first version missed keys that had returned to their initial value, since those count as unchanged.
- **Cost.** A block that also accumulates or writes cannot be repeated, and stops the job.
- **Test.** `test_cache_is_recomputed_when_key_returns_to_value_of_step_zero`.
