# One corrupt download revoked a checkpoint

Found by an independent tester (a language model).

- **Symptom.** One inverted bit in one response sent a job back to step 0. A changed digit in a record made a resume delete the only checkpoint.
- **Cause.** The first failed verification was the verdict, and records had no checksum.
- **Fix.** Pieces, indexes, chunks, records and receipts are corrupt only if three reads fail with the same digest. Differing failures are a `StoreError`. Records and receipts have a checksum.
- **Cost.** A corrupt object is read three times, by the same node.
- **Test.** `tests/store/test_invalid_responses.py`.
