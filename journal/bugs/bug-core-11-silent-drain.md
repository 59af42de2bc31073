# `drain` reported a paused node as gone

Found by an independent tester (a language model).

- Cause: A timeout counted as an exit.
- Fix: A timeout is an error, also for a machine that has shut down.
- Test: `test_drain_does_not_report_suspended_node_as_exited`
