# An image needed the file name of the first executable

- **Found by:** A lead of an independent tester (a language model).
- **Symptom:** A node with the same executable under another name could not restore: "is missing".
- **Cause:** A file that had moved was looked up by its name among those that the node's loader chose.
- **Fix:** All of those are compared by digest.
- **Cost:** None.
- **Test:** `tests/compiled/test_image_locations.py`
