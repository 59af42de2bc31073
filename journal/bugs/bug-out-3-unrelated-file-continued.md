# An extension appended to an unrelated file of its source

Found by an independent tester (a language model). The fix of TOOL-1 caused it.

- **Symptom.** The rows of a new open `energy.csv` went to the source's closed `grid.npy`.
- **Cause.** Names were paired by their count alone.
- **Fix.** The source must have had the file open, and the suffixes must agree. Otherwise the import stops.
- **Test.** `test_extension_refuses_open_output_file_that_source_lacks`.
