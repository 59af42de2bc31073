# CORE-107, KB-3: a coordinator that could not run the job revoked its commit

**Found by** an independent tester (a language model).

**How it showed.** Three of four nodes lost the network for 30 s. All returned with their copies, and the job started again from step 0.

**Cause.** The timeout for the holders of a missing bundle ran although the job had too few nodes to use the fallback.

**Fix.** It runs only while every group has a node, or the job is ending. It starts from 0 then, since the holders of one outage do not all return in the same instant.

**What remains of KB-3.** If replacements arrive while all holders of a piece are silent, the commit is revoked [after a wait](../silent-holders.md): nothing distinguishes a paused node from a lost one, and the job can run.
If all holders are gone, or the bytes do not fit through the links within a notice, no protocol can keep the commit.

**Test.** `tests/simulation/test_revocation.py`.

**Cost.** If the holders really are lost, the job resumes up to two failure timeouts later.
