# Equal copies failed the job on a slow store

Found by an independent tester (a language model).

- **Symptom.** Two ranks that wrote equal bytes got a conflict.
- **Cause.** Four versions that the owner had not announced counted as a conflict, although it only lagged.
- **Fix.** A rank queries the owner through its receipt log, and only digests of the same checkpoint count as different. Comparing announcements alone was rejected: an unchanged file is announced once, so a real conflict would show only at the end.
- **Cost.** Two receipts per checkpoint until the copies match. A conflict shows at least one checkpoint later.
- **Test.** `tests/output/test_publication_races.py` and `test_publisher.py`.
