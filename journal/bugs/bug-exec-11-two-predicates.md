# EXEC-11: a boundary allowed what a capture refused

- **Found by:** An independent tester (a language model).
- **Symptom:** A file of `/proc` that was open in one collective stopped the job when a checkpoint fell there.
- **Cause:** The test for a boundary and the capture had rules of their own.
- **Fix:** Both use `ProcessResources`. An obstacle in the first collective now also only delays the boundary.
- **Cost:** Each test for a boundary reads all mappings and descriptors. An obstacle that is kept from the start is reported after 10 s, not at once.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_proc_file_open_during_a_collective_delays_the_checkpoint`; `tests/compiled/test_image_resources.py`, `test_obstacle_in_the_first_collective_is_no_boundary`
