# EXEC-34: SIGTERM to all processes of a node changed a model's output

- **Found by:** An independent tester (a language model).
- **Symptom:** A `system("gzip ...")` ended early, the model continued, and the job finished with exit code 0. The fix of EXEC-23 had introduced this.
- **Cause:** The children had the default action, and the model discarded the same signal.
- **Fix:** A model that has started a process since its last checkpoint ends by that signal, so its rank rolls back.
- **Cost:** Such a notice then loses the work since the last commit. A notice to the agent alone loses none.
- **Test:** `tests/compiled/test_image_signals.py`
