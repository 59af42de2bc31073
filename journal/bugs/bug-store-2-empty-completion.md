# An empty response counted as a completed upload

Found by an independent tester (a language model).

- **Symptom.** After one status 200 without a body, a job exited with 0 and lacked an output file, or a confirmed checkpoint was revoked.
- **Cause.** botocore raises only for a body with `<Error>`, and nothing inspected the result.
- **Fix.** `SdkClient` requires the result field of every write and of `HeadObject`, and retries without it. A final file's size is read back.
- **Cost.** One request per final file.
- **Test.** `tests/store/test_invalid_responses.py`.
