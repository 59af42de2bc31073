# KB-25: SIGHUP ended the agents without a save

**Found by** an independent tester (a language model).

**How it showed.** SIGHUP to every process of a job, as at the end of a login session, lost the steps since the last flush.

**Cause.** The launcher handled it, but it was not among the agents' notice signals.

**Fix.** It is a notice like SIGTERM. A process that starts with SIGHUP ignored, as under `nohup`, keeps ignoring it, and so do the nodes that it forks.

**Test.** `tests/end_to_end/test_scheduler_signals.py`.
