# OPS-405: `export` dropped the modes and times of a program's files

- **Found by:** An independent tester (a language model), in the fix of FIELD-2.
- **Symptom:** A file with mode 750 in `output/` had mode 644 and the time of the export.
- **Cause:** The export of a program without `job.run` wrote only the bytes.
- **Fix:** It applies the attributes as a publication does.
- **Test:** `test_export_has_the_attributes_and_the_bytes_of_a_damaged_chunk`
