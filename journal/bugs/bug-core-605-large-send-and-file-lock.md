# CORE-605 (open): a large send waits for a receiver that waits for the sender's file lock

**Found by** an independent tester (a language model).

**How it showed.** A rank held a file lock and sent 24 MB to a rank that received only once it had that lock. The job failed as a deadlock, although the manual said that the limit of unreceived messages grows
whenever the program could not continue otherwise. The program is unsafe by the MPI standard.

**Cause.** A large window grows only on a probe's reply, and a rank outside MPI gives none.

**Why it is open.** No fix was tried. By the code, a larger window would not suffice between nodes: that receiver does not read its sockets either. The sender would have to turn the waiting send into a buffered one
when the coordinator finds the deadlock. The manual now names the case.

**Test.** `tests/known_issues/test_large_send_and_lock.py`, an expected failure.
