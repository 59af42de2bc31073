# EXEC-35 (open): an image from `6543837` keeps that release's client library

- **Found by:** The project's own records.
- **Symptom:** A job that `6543837` started still has K34, PUB-10, EXEC-23, EXEC-24 and EXEC-32 after an upgrade.
- **Cause:** The library's code and data are part of the process, and so of its image.
- **Rejected:** Replacing the library at a restore. The model's stack and relocation tables hold addresses in it.
- **Test:** `test_resumed_image_has_the_fixes_of_the_client_library`, expected to fail
