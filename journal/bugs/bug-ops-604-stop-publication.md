# OPS-604: a stop left large files outdated

- **Found by:** An independent tester (a language model).
- **Symptom:** `stop` exited with 0, and `output/` had the first of 145 steps of a growing file.
- **Cause:** The outcome was recorded without regard to the publication, for which a node then waited one failure timeout.
- **Fix:** During a stop each node reports the commit that it has published, and the coordinator records the outcome after all owners have. The flush does not wait for that.
  The wait ends if an owner or the coordinator is warned, lost or cut off from the store. The publisher gives up in a full store, after three other errors, or after 30 s without a group's manifest. A message then names `export`.
- **Test:** `tests/simulation/test_stop_publication.py`, `tests/file_storage/test_publication_faults.py`.
- **Cost:** A stop takes as long as its large files need.
