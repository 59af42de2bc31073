# EXT-9: a merge, a decode and a takeover grew with the job's output (partly fixed)

- **Found by:** an independent tester (a language model).
- **Symptom:** with the tables of 2 TB in one group, a merge inside a cut took 2.1 s, one decode held the GIL for 0.8 s, and a load took 4.8 s.
- **Cause:** segments were merged without a limit, and a load decodes every row.
- **Fix:** a segment has at most 131,072 rows. All are merged only once most rows are obsolete, which costs about what their changes did. For the tables of 1 TB, the longest save fell from 0.89 to 0.08 s of CPU time, and a load from 2.8 to 1.6 s (one run each, on a loaded machine; both with chunk origins).
- **Wrong guess:** a limit in bytes. The row with the stripes of a file of 6 TB would never have been merged, and each commit would have added a copy.
- **Test:** `tests/filesystem/test_tables.py`.
- **Open:** a load still decodes all rows, and the server holds them outside the memory budget (`tests/known_issues/test_storage_growth.py`). Decoding on demand needs segments that are sorted by key, and stored reference counts.
