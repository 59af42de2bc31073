# A replacement read every earlier receipt

Found by an independent tester (a language model).

- **Symptom.** After 300 commits, the finish took 45 s at 80 ms to the store.
- **Cause.** The receipt log had no summary.
- **First fix.** Every 16th record was followed by one. The redesign dropped it with its test, so each new publisher and the finish again read two receipts for each commit with output, now in threads.
  A search for such fixes found that: 48 reads after 24 commits.
- **Fix.** A publisher stores a summary after 64 receipts, and at its start if that many lack one. Its key has a digest of the receipts' keys, so a late receipt invalidates it. A damaged one is ignored.
- **Rejected.** To delete the summarized receipts: a concurrent reader, or a copy of the store, could miss both them and the summary. So the listing still grows, by one request for 1,000 keys on S3.
- **Cost.** One listing, 65 reads and one write for 64 receipts. Above 16,384 paths the interval grows, so that summaries add at most 256 paths to a receipt.
- **Limit.** No summary covers a damaged receipt, since a later read of it may succeed. Readers then read all receipts from the last summary on.
- **Test.** `tests/file_storage/test_receipts.py`.
