# OPS-6: files of an extended Veros run kept the old `runlen`, or differed in size

- **Found by.** An independent tester (a language model).
- **Symptom.** With `{itt}` in `output_path`, the source's files kept its `runlen`. An updated file had other bytes than that of one longer run.
- **Cause.** Only the file with the current name was updated, and HDF5 keeps a replaced string in the file.
- **Fix.** The first step after the import updates every file that matches `output_path`. A text of equal length is overwritten in place, which gives the longer run's bytes.
- **Second fix.** A text of another length is patched in place too: the heap's later objects move, and the attribute's size and checksum are updated.
- **Failed attempt.** That fails if the text's size, rounded to 8 bytes, grows and its heap is full, since one longer run has then put other strings into another heap. The content is still equal. Equal bytes would need a rewrite of all output, or a padded attribute that differs from Veros's own. A rewrite in one step must fit into the cache, so it would fail large jobs, and padding would change the bytes of every released job's files.
- **Cost.** None.
- **Test.** `test_extension_has_the_files_of_one_longer_run` and `test_extension_to_a_runlen_with_more_digits_has_the_bytes_of_one_longer_run`. One case of `test_replaced_string_has_the_bytes_of_a_new_file` is expected to fail.
