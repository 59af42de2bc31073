# EXEC-49: a wrapper script cannot end its background process with SIGTERM

- **Found by:** An independent tester (a language model).
- **Symptom:** With the client or markers, `kill $monitor; wait $monitor` after the model never returned.
- **Cause:** The wrapper starts with SIGTERM ignored, so that a signal to the whole node loses no work. Its children inherit that.
- **Open:** No fix was tried. With the default action, each such signal would end a wrapper's tools and roll the job back.
- **Test:** `test_wrapper_script_may_end_its_background_process_with_sigterm` (expected to fail)
