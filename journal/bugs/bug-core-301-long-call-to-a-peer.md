# CORE-301: a long file call on another node's file rolled the job back for ever

Found by an independent tester (a language model), in the fix of CORE-103, before any release. One append of 40 MB over a link of 10 Mbit/s, with a checkpoint due, was rolled back every 20 s. `bba3f8ca` finished it in 50 s.

**Cause.** A cut that had waited for a peer for 4 failure timeouts rolled back, although the peer answered each request of the call. Nothing counted those rollbacks.

**Fix.** Such a call has half of `--max-loss`, like an obstacle of the program, and the third rollback in a row fails the job by name. The watch of the connections still finds a partition after 2 failure timeouts.

**Not chosen.** To count only a request without a reply: an append that waits for another rank's long append has none either.

**Tests.** `test_long_call_to_a_peer_causes_no_rollback` and `test_call_to_a_peer_that_is_always_too_long_fails_the_job` in `tests/simulation/test_files.py`.

**Cost.** A file server that hangs on a live node delays its rollback by up to half of `--max-loss`.
