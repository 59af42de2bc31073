# An extension read the source's open input

Found by an independent tester (a language model).

- Cause: The saved path and position were applied unchecked.
- Fix: Pieces hold set-up's paths and a digest of 4 KiB before each text position. A difference stops the import.
- Test: `test_extension_reads_its_own_input`
