# OPS-702: a stop does not end while the store has no room for its checkpoint

- **Found by:** An independent tester (a language model).
- **Symptom:** A program writes 60 MiB and exits, and the store has 40 MiB. After SIGTERM the job stays in `stopping`, and `status` shows the store's error.
- **Cause:** A stop saves the newest state, whose files do not fit, and has no timeout.
- **State:** Open, and no fix was tried. A timeout would discard work that freed space still saves. A second Ctrl-C ends the job without a save.
- **Test:** `tests/known_issues/test_stop_in_full_store.py` is expected to fail.
