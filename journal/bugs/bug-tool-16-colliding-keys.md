# TOOL-16: `export` dropped a dict entry

- **Found by:** An independent tester (a language model).
- **Symptom:** Of the keys `Source(1)` and `Sink(1)`, one was missing.
- **Cause:** Frozen dataclasses were read as named tuples, which compare equal.
- **Fix:** Their tuples differ from those of another dataclass, and any other collision is an error.
- **Cost:** None.
- **Test:** `test_export_has_every_entry_with_dataclass_key`
