# PY-16: a future was dropped

- **Found by.** An independent tester (a language model).
- **Symptom.** A replacement used the forcing that step 0 had prefetched.
- **Cause.** Eleven packages were exempt from saving and from all checks.
- **Fix.** The exemption is deleted. A checkpoint waits for a future, thread or child process in a variable and saves its outcome.
- **Cost.** A checkpoint waits up to 30 s, once for each task.
- **Test.** `test_future_that_prefetches_forcing`.
