# KB-16, KB-17: `output/` can show what the job later takes back

**KB-16** has no fix: see the proof in [output-reconciliation.md](../output-reconciliation.md#k19-is-an-assumption-about-the-store). A directory, the file server and MinIO order an abort and a completion.

**KB-17** was found by an audit of the promises. `output/` shows commits that are only in memory, and overlapping losses can revoke one. A file then had the bytes of the earlier commit until the steps were repeated.

**Fix.** The log keeps a revoked commit until a new one has passed its step, or within one step its number of cuts. Until then the publisher adds files and restores missing ones, but replaces none.
The log decides, so a new publisher does the same. Publishing only store-level commits was rejected: the output would lag by the flush interval, and a damaged checkpoint still takes it back.

**Test.** `test_published_file_never_goes_back`. The former expected failure restored an earlier checkpoint without a revocation, which no job does.

**Cost.** Bytes that the repeat writes differently, such as times, are those of the revoked commit for that long.

**What remains.** Nothing measures the progress within a step, so a program without collectives can still go back, if the repeat takes its checkpoints at shorter intervals than the first try. The same test has an expected failure for that.
