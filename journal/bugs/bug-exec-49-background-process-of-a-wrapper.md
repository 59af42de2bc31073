# EXEC-49: a wrapper script cannot end its background process with SIGTERM

- **Found by:** An independent tester (a language model).
- **Symptom:** With the client or markers, `kill $monitor; wait $monitor` after the model never returned.
- **Cause:** The wrapper starts with SIGTERM ignored, so that a signal to the whole node loses no work. Its children inherit that.
- **Failed attempt:** The preloaded library gave all children of the wrapper the default action, except the MPI program. The test passed.
  But a signal to the whole node then rolled `model | cat` back from step 35 to 0, where it now repeats no step.
- **Open:** The workaround is `kill -9`.
- **Test:** `test_wrapper_script_may_end_its_background_process_with_sigterm` (expected to fail)
