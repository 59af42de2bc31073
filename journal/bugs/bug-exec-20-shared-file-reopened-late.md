# EXEC-20: a restored rank reopened a file that rank 0 had replaced

- **Found by:** An independent tester (a language model).
- **Symptom:** With `--shared-directory`, wrong values and exit code 0 after a reclaim, or after the rehearsal.
- **Cause:** Rank 0's model continued while other ranks still recorded or reopened their descriptors by name.
- **Fix:** A barrier precedes the continuation from each boundary.
- **Cost:** One barrier for each boundary.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_open_file_that_rank_0_replaces_in_a_shared_directory_survives_reclaim`
