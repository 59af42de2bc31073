# The highest slot came from the number of keys

Found by an independent tester (a language model).

- **Symptom.** A stray file hung the next agent, and a missing lease blocked `--fresh`.
- **Cause.** `read_last_slot` counted keys.
- **Fix.** It takes the highest name that is an index.
- **Cost.** None.
- **Test.** `tests/cluster/test_deletion.py`.
