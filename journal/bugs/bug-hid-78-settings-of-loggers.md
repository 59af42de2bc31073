# HID-78: a logger's `propagate`, `disabled` and filters were lost

- **Found by.** An independent tester (a language model).
- **Symptom.** After a restore, a logger's lines also went to the root's file, with exit code 0.
- **Cause.** Only levels and handlers were saved.
- **Fix.** Both flags and the program's own filters are saved too.
- **Cost.** A filter that a step adds and that cannot be saved stops the job.
- **Test.** `test_flags_and_filters_of_loggers_survive_reclaim`.
