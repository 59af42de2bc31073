# EXEC-32: SIGTERM to a whole node reached a model's own handler, or a child from `vfork`

- **Found by:** An independent tester (a language model), in a check of the fix for EXEC-34.
- **Symptom:** A model that stops cleanly on SIGTERM finished early, and a child's output was missing. Both with exit code 0.
- **Cause:** The model's handler replaced the action that discards the signal. `vfork` bypasses the client's hooks.
- **Fix:** With images, the client runs that handler only for a signal from the model or its child, and the page faults
  of reaped children show any kind of child. With restart files, a driver that gets the signal ends a model if it or a
  child does not ignore it, so the job rolls back. SIGINT is treated alike.
- **Open:** With images, `sigset` and a model that polls for the blocked signal bypass the client. With restart files,
  a child that has been reaped before the driver gets the signal is not seen. No fix was tried.
- **Cost:** With restart files, such a model loses the work since the last commit.
- **Tests:** `test_own_handler_of_sigterm_does_not_end_the_run`, `test_reaped_child_from_vfork_is_started_again`
