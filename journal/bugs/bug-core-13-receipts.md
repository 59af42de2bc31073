# A replacement read every earlier receipt

Found by an independent tester (a language model).

- **Symptom.** After 300 commits, the finish took 45 s at 80 ms to the store.
- **Cause.** The receipt log had no summary.
- **Fix.** Every 16th record is followed by one, and a reader skips to it.
- **Cost.** One write per 16 receipts.
- **Test.** `tests/output/test_publisher.py`.
