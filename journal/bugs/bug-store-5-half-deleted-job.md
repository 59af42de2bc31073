# A half-deleted job counted as finished (STORE-5, TOOL-12)

Found by an independent tester (a language model).

- **Symptom.** After an interrupted deletion, `run` exited with 0 and `output/` was empty.
- **Cause.** Nothing recorded the deletion.
- **Fix.** `job.json` is marked first, and every reader refuses such a job. Each guard reads that object already, so the mark also stops publishers.
- **Cost.** Record 0 is no longer immutable.
- **Test.** `tests/cluster/test_deletion.py`.
