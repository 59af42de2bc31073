# A permanent store error was retried forever

Found by an independent tester (a language model).

- **Symptom.** With `output` as a symbolic link, the job stayed at "finishing".
- **Cause.** Only `KeyTooLongError` ended the retries.
- **Fix.** Every `InvalidKeyError` fails the job.
- **Cost.** It shows at the first publication, not at the start.
- **Test.** `tests/store/test_wrong_stores.py`.
