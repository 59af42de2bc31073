# OPS-15: `stop` on a copy of a store stopped the original

- **Found by:** An independent tester (a language model).
- **Symptom:** The command used the address in the copy's log.
- **Cause:** Only agents checked that the running nodes see their store.
- **Fix:** `stop`, `checkpoint` and `drain` check it too.
- **Cost:** A write and a request per command.
- **Test:** `test_stop_on_a_copy_of_the_store_does_not_stop_the_original`
