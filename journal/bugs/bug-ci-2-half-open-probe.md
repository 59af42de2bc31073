# CI-2: a killed node was found only at the failure timeout

**Found** by a full CI run under load, in which `test_without_a_replacement_the_job_commits_and_pauses` failed once. The coordinator had not noticed a node's kill 4.5 s later, so the replacement's move was recorded as a copy.

**Cause.** The coordinator probes a node whose connection has closed. If the dying agent's listener closes during that `connect`, Linux can drop the last segment of the handshake without a reset.
The client then waited for the agent's greeting until its timeout, and no other probe began. A program that races `connect` with `close` on loopback got such a connection in 87 of 486 tries. That this failure had that cause is inferred from its event log.

A wrong first guess was a reset of the probe, which is already retried.

**Fix.** The client sends its nonce before it reads the greeting, and the kernel answers that with a reset. The bytes are the same, so earlier releases' agents accept it.

**Test.** `test_half_open_handshake.py`. The test that failed is unchanged.
