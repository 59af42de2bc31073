# FILE-113: `logs` printed a damaged batch as valid

Found by an independent tester (a language model): one bit turned 1.25 into 9.25, with exit code 0.

- Cause: Batches had no checksum.
- Fix: Batches and merged objects have one. Those of earlier releases are read as before.
- Test: `test_every_damaged_bit_of_a_batch_is_reported`
