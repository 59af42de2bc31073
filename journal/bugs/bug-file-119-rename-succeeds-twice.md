# FILE-119: two nodes both succeeded in renaming one file

- **Found by:** An independent tester (a language model).
- **Symptom:** About 2,000 renames of 1,500 files returned 0, so tasks ran twice.
- **Cause:** Another node's rename fell between the kernel's two lookups. The kernel took both names for links of one file, and sent no request.
- **Fix:** The server detects such a pair of lookups, and the tracer repeats the call. See [the design](../atomic-file-calls.md).
- **Cost:** One request to the node's own server for each rename.
- **Tests:** `test_concurrent_calls_have_one_order_through_faults`, `test_rename_between_the_kernels_lookups_is_detected`
