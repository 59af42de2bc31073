# KB-63: a spare with a suspended fork server stalled the job for up to 90 s

Found by a review of the changed fault tests: `test_suspended_sandbox_on_spare_does_not_stall_job` had got 200 s instead of 96.

- Cause: A node counts as computing for 60 s after any use of a core, since a load may alternate with waits for a disk. The start of the fork server was such a use.
- Fix: While a signal has stopped one of the runtime's processes, one idle window of 10 s ends that. The agent also names the processes, with the command that continues them.
  The node moves after at most 40 s. The test has its 96 s again, and takes 47 s with its set-up.
- Not built: To evict at once. A stopped process may be a user's notification command, beside a load that does compute.
- Tests: that one, and `tests/agent/test_suspended_processes.py`.
