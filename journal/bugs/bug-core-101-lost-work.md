# CORE-101, CORE-109, KB-38: `checkpoint` measured progress only in steps

**Found by** an independent tester (a language model).

**How it showed.** In a program without collectives, a node went silent just before `tideover checkpoint`. The command was called at iteration 517, and confirmed a
checkpoint of iteration 232 (CORE-101). After a rollback, a program whose collectives depend on the clock never reached the interrupted step again, and the command never returned (CORE-109, KB-38).

**Cause.** A commit counted as complete if its step was at least the interrupted one. That says nothing about the work after the last collective, and can be unreachable.

**Fix.** `protocol/coordinator/lost_work.py` records each rollback's lost running time and communication calls, and every node repeats them for the next coordinator. A commit includes that work if:

- it is final, has reached the interrupted step of `job.run`, or has passed the interrupted collective. These are exact.
- or the ranks have run again for twice the lost time (four times while groups share a node). While their collectives or calls still rise towards the interrupted counts, they get up to 16 times.

**Why time is a part of it.** A deterministic program that computes for long between two calls and a nondeterministic one that makes no further call look the same to the runtime
for any finite time. So a command that always returns cannot be exact for both. Instruction counters would be, but virtual machines often lack them. What remains: a program that makes no MPI call,
and repeats its work at less than half the speed, can be confirmed early.

**Tests.** `tests/simulation/test_save_requests.py`, `tests/protocol/test_lost_work.py`.

**Cost.** After a rollback of a program without steps, the command waits for twice the lost time. A new coordinator starts that wait again.
