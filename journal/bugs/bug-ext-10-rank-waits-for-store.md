# EXT-10, EXT-1, CORE-104, CORE-106: a rank that waited for the store could not be frozen

Found by an independent tester (a language model). With a writer at the limit of unstored bytes, a store outage turned a takeover into a rollback (EXT-10), and then failed the job (EXT-1, CORE-104).
If only the writer's node lacked the store, the job failed instead of evicting it (CORE-106).

**Cause.** A thread cannot stop inside a FUSE request. The coordinator counted that as the program's obstacle, and the rank as active.

**Fix.** The tracer restarts such calls, and each obstacle and sample has its cause: see [the design](../waits-in-file-calls.md).
The simulator then showed a false eviction at the end of an outage, by a coordinator that had taken over during it. A node's wait no longer counts while the coordinator's own append is stuck.

**Tests.** `tests/faults/test_file_waits.py`, `tests/file_storage/test_waits.py` and `tests/simulation/test_files.py`.

**Cost.** A cut that meets a waiting call takes about 0.1 s longer, and the call starts again. With writes that cannot be restarted, it takes 0.5 s longer, and the files' piece can have twice its usual bound.

**Large appends.** An append beyond that bound still prevented a takeover during an outage, since it cannot be restarted. Once the store has taken nothing for 2 s, a freeze lets it end on the node's disk: `test_takeover_succeeds_during_a_large_append`.
The switch then moves up to 2 GiB more.

**Open.** A page fault on bytes that only the store has: `test_takeover_succeeds_during_a_page_fault`. The thread cannot stop before the request has a reply, and the only reply without the bytes is an error, which the kernel turns into SIGBUS,
or inside a system call into EFAULT or a short count. The tracer could drop that signal and repeat the instruction, but cannot undo an arbitrary call. That was not built. The first use of an inbox file waits likewise.
