# K25: `del` of an unsavable `cached_property` raised after a restore

- **Found by.** The project's own records.
- **Symptom.** `AttributeError` in a correct program.
- **Cause.** The restore removed the attribute, so that the next read would compute it again.
- **Fix.** It assigns a placeholder, which `del` finds, and makes the property compute the value again when it sees one.
- **Cost.** In a restored process, each read of that property calls a Python function.
- **Test.** `test_del_of_cached_property_that_cannot_be_saved`.
