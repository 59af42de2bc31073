# KB-30, KB-37: `stalled` and `--step-timeout` hit a healthy program

Both were known limits, seen with coupled models.

**Cause.** Progress was the step, which rises only with a collective of all ranks. The last process of a group counted as a busy rank, also while it ran `--post`.
`stalled` did accept communication calls, but only in the state "running", so the first recovery of such a job sent it at once.

**Fix.** Without `job.run`, any rank's communication call restarts the step timeout and the stall's delay. Tests and probes are no such calls, so a rank that polls hides no hang.
The supervisor reports that a group has reached `--post`, to which neither applies.

**Test.** `tests/simulation/test_failure_counts.py`, `tests/end_to_end/test_post_status.py`.

**Cost.** A hung `--post` command is not ended, and is notified only if it is idle (CORE-803), and a hung rank is found only once the others have stopped communicating.

**What remains of KB-30.** A program that computes without any call looks like a hung one. A notification can still run twice or not at all: its node can die between the command and any record of it, in either order.
