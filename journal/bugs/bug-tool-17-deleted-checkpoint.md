# `checkpoint` confirmed a deleted checkpoint

Found by an independent tester (a language model).

- Cause: It read only the log.
- Fix: It lists the bundles.
- Test: `test_checkpoint_confirms_only_existing_checkpoint`
