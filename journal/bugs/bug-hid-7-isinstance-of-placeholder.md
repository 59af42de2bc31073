# HID-7: `isinstance` of a placeholder was silently false

- **Found by:** An independent tester (a language model).
- **Symptom:** A step took the other branch after a restore.
- **Cause:** The placeholder had its own class.
- **Fix:** It reports the lost value's class. `type(value)` and `is` cannot be intercepted.
- **Cost:** None.
- **Test:** `test_created_object_survives_a_reclaim[isinstance]`
