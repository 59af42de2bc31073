# PY-14: plain arrays were omitted as a cache

- **Found by.** An independent tester (a language model).
- **Symptom.** Monthly values were lost because their block called `cftime`.
- **Cause.** Everything that a block assigned beside a library call was omitted.
- **Fix.** No savable value is omitted. A block is repeated only if it assigns nothing but its key and reads no changing value.
- **Cost.** None.
- **Test.** `test_array_assigned_beside_library_call_is_not_classified_as_cache`.
