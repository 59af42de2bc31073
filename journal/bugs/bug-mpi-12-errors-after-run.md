# MPI-12: a broken rule after `job.run` was no error

- **Found by.** An independent tester (a language model).
- **Symptom.** Mismatched roots, an open receive or an unreceived message gave exit code 0.
- **Cause.** The rank suppressed the error at its exit, and could not see a message in flight.
- **Fix.** The rank reports the error. The coordinator also sums the ranks' message balances at their exit, also if the main thread calls `os._exit(0)`.
- **Failed attempts.** A reduction at the exit. It deadlocked programs whose ranks exit with `os._exit`, or wait for another rank's exit.
- **Cost.** A program that leaves a message after `job.run` now fails, as the manual has always said.
- **Test.** `test_mismatched_collective_after_run_is_an_error`, `test_operation_left_after_run_is_an_error`, `test_message_that_is_left_before_os_exit_is_an_error`.
