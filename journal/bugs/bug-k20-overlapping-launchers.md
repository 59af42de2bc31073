# A suspended launcher overlapped with its successor

Known from the project's own records.

- **Symptom.** After a pause of over 10 s, two launchers ran one job.
- **Cause.** A renewal did not look for a later lease, and a deletion did not renew.
- **Fix.** The launcher ends its nodes and exits when a later slot exists. A deletion holds the lease, and rereads `job.json` before each directory.
- **Cost.** One read per renewal. The two can overlap for about 3 s, which the log keeps safe.
- **Test.** `tests/cluster/test_deletion.py`.
