# KB-70: the audit reported a violation of P1 after the loss of all nodes

Found by an independent tester (a language model), with seed 9109.

- **Symptom.** Three bundles of a commit of the store level had no upload in the event log, although new nodes loaded them from the store.
- **Cause.** Under a launcher, an upload's first event outlasts its node, but not the launcher, which writes once a second. The audit excused a truncated log only for a known uploader.
- **Fix.** A fetch from the store of a bundle with no logged upload shows that the log is truncated, and counts as such if the commit names no holder, whose own log would decide. A wrong digest, or a logged upload that ends after the commit, is still a violation.
- **Test.** `tests/benchmarks/test_promise_audit.py`, with constructed events. The seed was not run again, since the alarm depends on the instant of the kill.
