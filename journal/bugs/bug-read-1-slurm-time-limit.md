# READ-1: `slurm-node.sbatch` lost the commit at its time limit

**Found by** an independent tester (a language model), by reading.

**How it would show.** All nodes start together, so all got a notice of 120 s together. 64 nodes of 40 GB need 256 s for an upload at 10 GB/s.

**Cause.** The lead time was chosen for one node's takeover.

**Fix.** The lead time is 900 s, as in `slurm.sbatch`. A longer `--notice` would not do: it also gives the length of a preemption's SIGTERM, which is short. With the long value a preempted node would keep its ranks
until it is killed, and with the short one the time limit's notice would expire long before the limit. So SIGUSR1 and SIGUSR2 have their own length, `--scheduler-notice`, which the recipe sets.

**Tests.** `tests/fleet/test_recipes.py`, `tests/end_to_end/test_scheduler_signals.py`.

**Cost.** A node's allocation is used for 12 minutes less.
