# RANK-208: a restore needed a descriptor for each shared anonymous mapping

Found by an independent tester (a language model). The first reclaim failed the job with `Too many open files`.

- Cause: The restore kept a descriptor of each unlinked file until its end.
- Fix: That of LIMIT-107: child processes hold these descriptors in batches.
- Test: `test_ranks_together_may_exceed_the_descriptor_limit[single shared_mappings 300]`.
