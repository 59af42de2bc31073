# CORE-604: a notice lost its steps if constant arrays were filled, or shared memory grew

**Found by** an independent tester (a language model).

**How it showed.** Without a spare, the hold came 7 s before the deadline, its copy needed 17 s, and the job returned from iteration 1,331 to 112.

**Cause.** The estimate compared only anonymous resident sizes with that at the notice's early checkpoint.

**Fix.** Once a checkpoint from the time of the departure is committed, the node plans for all its ranks' resident memory, shared memory included. Neither kind of growth can exceed that.
Before that commit the estimate is unchanged, so that a takeover with a spare keeps its pre-copy.
While that memory is much larger than the bundle and there is no spare, the checkpoint is repeated after each tenth of the notice.

**Failed attempt.** The larger estimate alone. A small bundle measures no rate, so the estimate assumed 125 MB/s for a link of 25 MB/s.

**What remains.** On a link below that rate, growth in the last part of a notice can still repeat the steps since the last of those checkpoints (CORE-902).

**Tests.** `tests/protocol/test_growth_in_notices.py`, and `test_all_resident_memory_counts_after_a_capture_in_the_departure` in `tests/agent/test_growth.py`.

**Cost.** Without a spare, ranks with much constant memory hold earlier, and take up to eight more small checkpoints.
