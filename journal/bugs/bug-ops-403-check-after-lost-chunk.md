# OPS-403: `check` reported a violation after the loss of a chunk

- **Found by:** An independent tester (a language model), in the fix of KB-5.
- **Symptom:** "P2 violated: record 15 revokes step 40, although every group had a copy", with exit code 1.
- **Cause:** The event log had no entry for the reason of these revocations.
- **Fix:** The node records `bundle_unusable` for each commit that it reports.
- **Test:** `test_lost_chunk_is_computed_again`
