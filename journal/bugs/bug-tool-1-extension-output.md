# An extension lost the rows of an open file with a new name

Found by an independent tester (a language model).

- Cause: An import skipped name matching, and unlinked the file.
- Fix: Open files take the source's names, or the job stops.
- Test: `test_extension_keeps_rows_of_open_output_file`
