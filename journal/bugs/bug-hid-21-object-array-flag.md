# HID-21: a read-only array of objects became writeable at a restore

- **Found by.** An independent tester (a language model), as a lead.
- **Symptom.** `flags.writeable` was true after a reclaim.
- **Cause.** The converter stored only the items, the shape and the order.
- **Fix.** It stores the flag if that is false.
- **Cost.** None.
- **Test.** `test_read_only_array_of_objects_keeps_its_flag`.
