# HID-12, HID-13: an object that a step created was omitted

- **Found by:** An independent tester (a language model).
- **Symptom:** The replacement used the reader or the monthly file of step 0.
- **Cause:** An open input anywhere inside the object made all of it count as saved elsewhere. A call of `append` counted as harmless on any object.
- **Fix:** The object is saved, and its input is assigned afterwards. Only containers, hashes and progress bars are harmless receivers.
- **Cost:** None.
- **Test:** `tests/hidden_state/test_created_objects.py`
