# CORE-108, KB-36, READ-3: distant faults fail a job, and a node that always dies is replaced for ever

**Found by** an independent tester (a language model): CORE-108 on real processes, and READ-3 by reading Kubernetes' documentation. KB-36 was a known limit.

**How it showed.** Three suspended sandboxes, with commits between them, failed a program without collectives. In the simulator, an iteration that kills its node used 30 nodes and went on.

**Cause.** Failures were counted by step, in one coordinator's memory, and losses not at all.

**Fix.** [Counts in the commit log](../giving-up-by-progress.md), which commits and calls reset.

**Test.** `tests/simulation/test_failure_counts.py`. The tester's script of CORE-108 passes. On two real agents, a loop that killed each node at one iteration ended after 12 kills, and after 27 if it killed both. READ-3 was not run on Kubernetes.

**Cost.** Up to about three further records for a fault, of the new kind `attempt`. A job stops after 12 sudden losses of one group with no commit.
