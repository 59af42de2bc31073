# Parts to a throttled file server timed out after 30 s

- **Found by:** An independent tester (a language model).
- **Symptom:** At 2 MB/s and with many transfers, parts failed with `ETIMEDOUT`, and their piece started over.
- **Cause:** The server read 1 MiB and then waited for the throttle. The client's `TCP_USER_TIMEOUT`, which obstore does not expose, also ends a connection whose window stays closed.
- **Fix:** The server reads a block at least every 5 s, and waits for the remaining bytes before it applies the request.
- **Test:** `tests/store/test_slow_uploads.py`.
- **Cost:** Below 200 kB/s per transfer, a body arrives faster than `--bandwidth`. The rate of completed requests is unchanged.
