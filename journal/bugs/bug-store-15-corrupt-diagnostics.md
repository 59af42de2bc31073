# A corrupt diagnostic object blocked the resume

Found by an independent tester (a language model).

- **Symptom.** Five missing bytes in `digests/` or `events/` ended every start.
- **Cause.** Their decoding errors were fatal.
- **Fix.** Invalid digests count as absent. A start and a summary skip an invalid event segment with a warning; `check` still refuses it.
- **Cost.** That restore is not compared with its digests.
- **Test.** `tests/store/test_wrong_stores.py`.
