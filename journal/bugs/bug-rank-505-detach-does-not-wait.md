# RANK-505 (open): `MPI_Buffer_detach` does not wait for its sends

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** A rank sends 20 MB with `Bsend`, detaches the buffer, and waits outside MPI for a file that the receiver writes. `mpiexec` finishes, and tideover hangs.
- **Cause:** The engine sends a copy, so the detach returns at once. What does not fit into the link or the window moves only in the sender's next MPI call.
- **Fix:** Not attempted. The detach, and `Buffer_flush`, would have to wait for those copies as a request does, so that a probe still finds a cycle through that wait.
- **Test:** `tests/known_issues/test_buffered_sends.py`
