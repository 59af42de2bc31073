# CORE-601: `checkpoint` forgot work that only lost nodes knew of

**Found by** an independent tester (a language model).

**How it showed.** The command confirmed a checkpoint at iteration 342, and the resume from the store continued at 70. It took the loss of the only node whose ranks still ran, or of all nodes.

**Cause.** The lost time came from the surviving hosts' risk clocks, and `LostWork` was only in the nodes' memory.

**Fix.**

- The lost member's last report counts, with the time of its silence.
- `status.json` has `unsaved_work`: the earlier losses, and what a loss of all nodes would undo now. It is written periodically, and when the ranks stop, start or lose work.
  An elected coordinator that cannot continue the ranks adds it, and neither answers a request nor overwrites the status before it has read it.
- Without a surviving host, the interrupted step is only a lower bound. The ranks then run beyond it for twice the time that nobody has observed.

**What remains.** If all nodes are lost during a store outage, nothing has recorded their work since the outage began (CORE-901).

**Tests.** `test_confirmed_checkpoint_has_the_work_of_hosts_that_are_all_lost` in `tests/simulation/test_save_requests.py`, and `test_time_at_risk_of_the_lost_host_counts` in `tests/protocol/test_lost_work.py`.

**Cost.** After the loss of all hosts, the command waits up to about 25 s longer, also under `job.run`. A coordinator reads one more object, and writes its status a few more times.
