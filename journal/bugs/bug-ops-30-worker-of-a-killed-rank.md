# OPS-30: the worker of a killed rank continues, and can delay the job's end (open)

- **Found by.** An independent tester (a language model).
- **Symptom.** After a rank was relaunched on the same node, the finished job waited for the earlier rank's polling worker. That wait
  fails the rank after an hour; an idle worker costs 30 s.
- **Cause.** The fork server signals only the rank, and adopts its workers. Probably `RemainingProcesses` lists the earlier processes before
  that adoption, and so takes them for the new rank's.
- **Still open.** No fix was tried. It would end the descendants of a rank that is killed or crashes.
- **Test.** `tests/end_to_end/test_orphaned_workers.py`, which is expected to fail.
