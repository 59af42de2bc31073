# K12: undefined contents of a discarded array could enter the result

- **Found by.** The project's own records.
- **Symptom.** A wrong final state with no fault, once steps began to omit one item.
- **Cause.** After step 1 only 64 items were checked, even when the array had got other pages.
- **Fix.** Every item is checked in the steps that exchange the pages, and after a restore that left the array out. In all others an omitted item keeps its value.
- **Cost.** A write and a read of the array in two steps for each checkpoint.
- **Test.** `tests/hidden_state/test_discarded_arrays.py`.
