# K36: the file server executed a captured request again

- **Found by:** The project's own records.
- **Symptom:** A repeated PUT or DELETE replaced newer content, for 15 minutes.
- **Cause:** A signature had no nonce.
- **Fix:** The client signs a nonce as the session token. The server keeps the reply to each write for as long as its signature is valid, also across a restart, and answers a repetition with it. A read can still be repeated, since the client's own retries have the same signature.
- **Failed attempts:** To refuse a known signature: equal requests within one second share it, and so do retries.
- **Cost:** A Python call for each request, and an appended line for each write.
- **Test:** `tests/store/test_repeated_requests.py`
