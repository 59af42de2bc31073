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

**Page faults.** A thread that faults on bytes that only the store has cannot stop before the request has a reply, and the only reply without the bytes is an error.
After 2 s of waiting, a freeze now has that read fail. The kernel then repeats the fault after the stop, or sends SIGBUS, which the tracer drops, so the instruction runs again: `test_takeover_succeeds_during_a_page_fault`.
That test's expected failure had never reached its notice: it waited for the state D, and the thread sleeps interruptibly.

**Open.** A fault inside a system call becomes EFAULT or a short count, and the tracer cannot undo an arbitrary call. A fault inside an MPI call holds up the parking, which precedes the tracer.
A SIGBUS that is ignored, or blocked with a handler, would lose its action. These, and the first use of an inbox file, still wait for the store.
