# RANK-505: `MPI_Buffer_detach` did not wait for its sends

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** A rank sends 20 MB with `Bsend`, detaches the buffer, and waits outside MPI for a file that the receiver writes. `mpiexec` finishes, and tideover hangs.
- **Cause:** The engine sends a copy, so the detach returns at once. What does not fit into the link or the window moves only in the sender's next MPI call.
- **Fix:** `Buffer_detach`, `Buffer_flush` and their forms for a communicator wait in the engine until those copies are written, and then run their handler. The wait names one copy,
  so a probe finds a cycle through it, and ranks that all detach before they receive still finish. For a shadow it is a marked call, like `MPI_Probe`.
  The request of `Buffer_iflush` is complete once the copies that precede it are written. Each copy has the value of a saved counter, which the flush increments. A send's `order` cannot serve, since its release changes it.
- **Limit:** `Buffer_detach` also waits for the messages of a communicator that has its own buffer.
- **Tests:** `tests/data_plane/test_buffered_sends.py`, `test_shadow_follows_its_original_through_detaches_behind_a_full_window`
