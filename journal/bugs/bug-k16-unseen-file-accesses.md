# K16: file accesses that the checks of images did not see

- **Found by:** The project's own records. The link below `$PWD` showed in a test of EXEC-9.
- **Symptom:** Writes directly in `/dev/shm`, writes through a link below `$PWD`, and a child's `stat` without address randomisation went unreported.
- **Cause:** `/dev/shm` was out of scope, links below `/proc` were not followed, and the driver's own queries were recognised by the address of its C library.
- **Fix:** The check of outside writes covers both paths. Without randomisation no address is exempt.
- **Cost:** Without randomisation, each of the driver's queries waits for the file monitor.
- **Test:** The last three tests of `tests/compiled/test_image_resources.py`
