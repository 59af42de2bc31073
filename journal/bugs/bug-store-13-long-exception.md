# A 20 MB exception hung the job

Found by an independent tester (a language model).

- Cause: It exceeded the frame limit.
- Fix: The text is truncated.
- Test: `test_exception_with_long_message_stops_job`
