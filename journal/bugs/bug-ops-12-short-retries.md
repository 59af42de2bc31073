# OPS-12 (HIST-5): commands gave up after 3 s of a store outage

- **Found by:** An independent tester (a language model).
- **Symptom:** A command failed in an outage far shorter than the documented 100 s.
- **Cause:** A limit of 8 retries ended them before the window did.
- **Fix:** Once the store has answered, only the window ends them. Before that the count stays, so that a wrong address fails at once.
- **Cost:** A command whose store disappears fails after 100 s.
- **Test:** `test_command_retries_beyond_a_fixed_count_once_the_store_has_answered`
