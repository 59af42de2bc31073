# OPS-22: `export` refused a dict with members of two enums of one name

- **Found by:** An independent tester (a language model), as a lead.
- **Symptom:** "has 3 keys, but only 1 of them are distinct after loading", for `Ocean.Field.HEAT`, `Ice.Field.HEAT` and `"Field.HEAT"`.
- **Cause:** Without the program a member is read as text, with its class's short name.
- **Fix:** Colliding keys get the module and the qualified name.
- **Cost:** None.
- **Test:** `test_export_has_every_entry_with_an_enum_key`
