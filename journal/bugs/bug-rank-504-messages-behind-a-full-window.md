# RANK-504: unreceived messages that filled a window slowed all later ones

- **Found by:** An independent tester (a language model). It came with [flow control](../flow-control.md), and was never released.
- **Symptom:** A rank had 128 pending `Isend`s of 64 KiB to a peer. 20,000 exchanges of 8 bytes with that peer then took over 12 s, against 0.04 s under bba3f8ca. With 2,048 ranks, two such messages fill a window.
- **Cause:** A receiver sends a credit after a quarter of a window. With less than that free, a send was held although its message had been received, until a probe asked for the credit about 16 ms later.
- **Fix:** A receiver that matches a peer's newest message while that peer's window is full sends a credit and a clearance with the number 0, which ends the held sends. The exchanges take 0.03 s (measured).
  Growing the window instead was rejected: one overtaking message for each step would have lifted the bound of a fast sender.
- **Cost:** An addition and a comparison for each message, and two headers for each one that overtakes a full window (between nodes 0.28 s instead of 0.11 s for those exchanges).
- **Test:** `tests/data_plane/test_long_queues.py`, `test_matched_message_does_not_wait_behind_a_full_window`
