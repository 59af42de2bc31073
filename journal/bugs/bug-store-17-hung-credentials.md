# A hung `credential_process` hung the node

Found by an independent tester (a language model).

- Cause: botocore has no timeout.
- Fix: The call is abandoned after 60 s. Its thread and process remain.
- Test: `test_hung_credential_process_is_survived_or_reported`
