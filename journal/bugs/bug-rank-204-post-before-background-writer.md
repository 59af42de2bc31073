# RANK-204, OPS-221: `--post` started while a rank's background process still wrote

Found by an independent tester (a language model): it merged 2 of 6 lines.

- Cause: A rank counted as ended when its program returned.
- Fix: It does when its process group is empty. `--pre` has its own session, so `--post` can still end a helper of `--pre`. A process that calls `setsid` is not awaited.
- OPS-221: `export` wrote the phases' marker files, since its settings lacked the unpublished directories.
- Test: `test_post_waits_for_the_ranks_background_writers_and_not_for_those_of_pre`
