# An extension read the source's open input

Found by an independent tester (a language model).

- Cause: The saved path and position were applied unchecked.
- Fix: Pieces hold set-up's paths and a digest of 4 KiB before the position of each sequential reader. A difference stops the import. At first this left out binary and compressed inputs, and a source from the release before (found by another independent tester). Such a source has no digests, so only its paths are compared.
- Test: `tests/stored/test_extension_files.py`
