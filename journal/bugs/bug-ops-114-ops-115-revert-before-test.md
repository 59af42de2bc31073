# OPS-114, OPS-115: `migrate --finish` dropped the progress, and then failed

- **Found by.** An independent tester (a language model).
- **Symptom.** After `pip install .` the pinned commit could not build its engine (OPS-114). The first two releases refused the later event log (OPS-115). Both came after the revert. By reading: `migrate run` reverted by itself after a failure at an unchanged step, which a model without collectives always has, and `--ignore-check upgrade` upgraded again after any failure.
- **Cause.** The revert came first, and nothing tested the release. `ziglang` is only a build dependency.
- **Fix.** Before the revert, `migrate` installs `ziglang` into the pinned environment if needed, builds the libraries, reads every released piece's header, compares the inputs, and runs the release on a temporary store whose job has the released description and has finished. The release thus checks its options, the format and the program. That trial is always a `run`, since an agent of a finished job releases the cluster's machines. The revert moves the events and the log batches with a checksum below `reverted/`, where this version still reads the events. Only `--finish` reverts a complete upgrade, and only the check's own failure leads to a new upgrade.
- **Cost.** A revert takes a few seconds longer. The release's `check` and `report` lack the earlier events.
- **Test.** `tests/compatibility/test_revert.py`, `test_ignored_check_drops_no_progress_after_another_failure`.

Rejected: undoing the revert after the release has failed. Its coordinator deletes unknown checkpoints and publishes older output at once. A damaged state section of the released checkpoint is still noticed only after the revert, since each agent would have to download all of it.
