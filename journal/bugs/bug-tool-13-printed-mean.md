# `verify` accepted a wrong printed mean

Found by an independent tester (a language model).

- Cause: All numeric lines had one template.
- Fix: Only the fields that vary between plain runs are ignored.
- Test: `test_verify_finds_wrong_printed_mean_beside_printed_time`
