# USER-6: the import of a moved input failed once the host's file was gone

Found by an independent tester (a language model). The error advised `--fresh`, which failed in the same way.

- Cause: The source's tables refer to the input, and only its `output/` has the bytes.
- Fix: A block that the host lacks is read from `output/`, and checked against the input's recorded digest. If both lack it, the error names the file and the input.
- Test: `test_moved_input_comes_from_the_output_once_the_host_lacks_it`
