# `export` dropped a dict entry

Found by an independent tester (a language model).

- Cause: Frozen dataclasses are read as tuples, which compare equal.
- Fix: In part: a collision is an error. The test is an expected failure.
- Test: `test_export_has_every_entry_with_dataclass_key`
