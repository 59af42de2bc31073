# K37: a notice after `job.run` relaunches all ranks (open)

- **Found by:** The project's own records.
- **Symptom:** If the code after `job.run` outlasts a notice, all ranks restore the final commit and repeat it. The output is exact.
- **Cause:** That code has no step boundary, and its state is an interpreter's stack, which cannot be saved. A replacement cannot repeat it
  alone either, since its peers keep no log of those messages, and may have taken over or removed its files.
- **Fix:** None was tried. A node whose ranks have exited could leave without a relaunch, but only if its output directories moved to a
  node that serves them to the remaining ranks (`node/shared_output`).
- **Test:** `test_notice_after_last_step_does_not_relaunch_all_ranks`, expected to fail
