# STORE-22: one corrupt download failed an import

- **Found by:** An independent tester (a language model).
- **Symptom:** The new job had a commit with a wrong digest, or reported that a chunk had no valid copy.
- **Cause:** The import believed one read.
- **Fix:** Two reads of an index must agree, and a chunk is read again.
- **Cost:** One more small read per group.
- **Test:** `test_corrupt_download_of_an_index_does_not_fail_an_import`
