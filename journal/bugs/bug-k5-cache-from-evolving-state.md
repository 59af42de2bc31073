# K5: a cache was computed again from a later state

- **Found by.** The project's own records.
- **Symptom.** `splu` factors and a conditionally created communicator gave wrong output.
- **Cause.** Any `if x is None` passed as a cache.
- **Fix.** A step's `splu` keeps its input, and a restore repeats it. Another cache that reads changing values is compared with a digest of
  its numbers, or refused if it shows none. That is not possible for a cache without a key that the program also resets, since its own reset
  looks the same.
- **Cost.** A copy of the matrix for each factorization.
- **Test.** `test_k5_cache_built_from_evolving_state` and `test_k5_conditionally_created_communicator`.
