# CORE-302: a large read from a slow store never ended

Found by an independent tester (a language model), in the fix of EXT-10, before any release. One `read` of 300 MiB, with a cache of 50 MB, a store of 15 MB/s and a checkpoint every 4 s,
had not ended after 120 s, and `status` showed nothing. `bba3f8ca` took 21 s.

**Cause.** Each freeze restarted the call, which fetched its first bytes again, since the cache had dropped them.

**Fix.** A thread's read is restarted for a second time only if its request has waited for 2 s, as in an outage. Otherwise the cut waits for the read. A restarted write uploads nothing twice, so it needs no such rule.

**Test.** `tests/filesystem/test_refused_requests.py`.

**Cost.** That read took 42 s (one run each). A notice during its second try waits for its end, as in `bba3f8ca`.
