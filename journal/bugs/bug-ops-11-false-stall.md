# `stalled` followed `waiting`

Found by an independent tester (a language model).

- Cause: The wait counted as a stall.
- Fix: The stall timer starts after the wait.
- Test: `test_no_stalled_event_after_capacity_returns`
