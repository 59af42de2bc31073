# CORE-903: ranks that share a window held at the start of a notice

**Found by** an independent tester (a language model), in the fix of CORE-604.

**How it showed.** Eight ranks of a node read one shared window of 300 MiB. The job held 1.3 s into a notice of 40 s, and stood for 10.9 s until the replacement had joined.

**Cause.** The estimate added the ranks' `RssShmem`, so it planned to copy 2.4 GiB.

**Fix.** It subtracts the pages that count for a second rank, from `Pss_Shmem` of the ranks and of the runtime's processes. A process whose value cannot be read counts whole.
The same job then ran until its takeover, and its longest gap was 1.0 s (one run each).

**Test.** `tests/agent/test_shared_growth.py`.

**Cost.** A departing node walks its processes' page tables after each change of 64 MiB in their shared memory.
Constant memory still counts whole: with 2,500 MiB of it and only small bundles, a job without a spare holds 1.6 s into a notice of 40 s. It repeats no step.
