# RANK-502, RANK-503: each call scanned all waiting sends, or all unreceived messages

- **Found by:** An independent tester (a language model). RANK-502 came with flow control, and was never released.
- **Symptom:** RANK-502: 200,000 small messages of `Bsend`, or of `Isend` with `Request_free`, to a late receiver did not end in 12 s. bba3f8ca took 0.25 s.
  RANK-503: with a window, 50,000 unreceived messages did not pass a fence in 30 s, also under bba3f8ca. `mpiexec` took 0.4 s.
- **Cause:** A send beyond the window stays incomplete, and each call ended with a scan of all requests that the program had given up. Each poll searched all unreceived messages for one-sided accesses.
- **Fix:** While those requests are only sends, which have no result, the scan is amortized as in an access. A poll skips its search while no message of a window has arrived since one that found none.
  Both flags are false in a new engine, so nothing is saved. The two programs now take about 1 s and 0.2 s (measured once, on a loaded machine).
- **Second fix:** After 100,000 small sends, thousands of calls skipped the scan, and kept the copies of large `Bsend`s meanwhile. A send now counts as one call for each 4 KiB (`tests/data_plane/test_buffered_sends.py`).
- **Limit:** Each access that arrives still scans the unreceived messages, and each call scans the sends while a freed receive is pending.
- **Test:** `tests/data_plane/test_long_queues.py`
