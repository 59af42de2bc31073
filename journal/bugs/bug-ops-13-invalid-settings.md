# Two invalid settings gave tracebacks

Found by an independent tester (a language model).

- Cause: Durations had no bound, and an unknown `~user` was not handled.
- Fix: Both are configuration errors.
- Test: `test_invalid_setting_has_no_traceback`
