# K31: a communicator cache with a second key deadlocked a replacement

- **Found by.** The project's own records.
- **Symptom.** The replacement answered `Dup` for a new key with the first key's communicator, while the other ranks waited in that call.
- **Cause.** A repeated call was recognised only by its line and arguments.
- **Fix.** A creation also records the cache's key: the arguments of the memoised function, or the subscript that gets the result. Another key relaunches the ranks.
- **Cost.** One relaunch in that case.
- **Test.** `test_communicator_cache_gets_second_key_after_takeover`.
- **Still open.** A native handler without `SA_RESTART` can fail a native `open` with `EINTR`. Adding the flag would keep that handler from
  ending a blocking call ([outside files](../outside-files.md)). `test_handler_without_sa_restart_does_not_fail_native_open` is expected to fail.
