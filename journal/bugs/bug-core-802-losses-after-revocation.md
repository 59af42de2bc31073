# CORE-802: losses with commits between them stopped a job after a revocation

Found by an independent tester (a language model). The limit of 12 losses had introduced it.

**How it showed.** A job lost all nodes, and resumed from the store. Twelve later losses of one group, each after new commits, stopped it "with no new checkpoint".

**Cause.** Only a cut number beyond the highest at any loss reset the count, and the repeated commits have lower ones.

**Fix.** Below that number, the count is also reset when the ranks resume from a higher commit than at any resume since the revocation. A fault that recurs at one point cannot raise that without end.
A reset by any repeated commit would let a fault that kills all nodes recur for ever, and one by store commits would miss a long `--store-interval`.

**Test.** `tests/simulation/test_failure_counts.py`.

**Cost.** One more `attempt` record for each resume among revoked commits.
