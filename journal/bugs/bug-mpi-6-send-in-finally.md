# MPI-6: a send from `finally` stopped the job during a rollback

- **Found by.** An independent tester (a language model).
- **Symptom.** A rank that was not yet interrupted received a clean-up message and raised.
- **Cause.** Only the blocked call raised `Rollback`. Later calls of the step were live.
- **Fix.** From the interruption on, the endpoint replays a log that raises `Rollback`, so no call sends.
- **Cost.** None.
- **Test.** `test_send_in_finally_block_does_not_stop_rollback`.
