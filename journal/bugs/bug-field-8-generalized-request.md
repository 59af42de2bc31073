# FIELD-8: a pending generalized request crashed the supervisor

- **Found by:** An independent tester (a language model).
- **Symptom:** `StopIteration`, three attempts, and "the sandbox of group 0 exited with code 1", once a rank had waited for 0.5 s.
- **Cause:** `describe_wait` assumed that every incomplete request has an incomplete send or receive.
- **Fix:** It names a generalized request, and names only the routine for any request that it cannot describe.
- **Tests:** `test_only_the_real_deadlock_is_diagnosed[generalized request]`
