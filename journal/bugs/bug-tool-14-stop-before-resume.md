# `stop` succeeded, and the job ran on

Found by an independent tester (a language model).

- Cause: It accepted the record that a launcher writes before a resume.
- Fix: Operations skip that record.
- Test: `test_successful_stop_ends_resumed_job`
