# RANK-101: an epoch was announced as ended before its local effects

- **Found by:** An independent tester (a language model).
- **Symptom:** A halo exchange with `MPI_Get` and `MPI_Win_fence` read the previous step's corner cells, with exit code 0.
- **Cause:** Replies to reads with gaps were unpacked lazily, or at the end of the call. The fence's barrier, and so a peer's next access, came earlier.
  `MPI_Win_complete` and the unlocks had the same fault: they sent their notifications together with the flush.
- **Fix:** Each of these calls awaits the replies of all targets and unpacks them before it sends anything that tells of the end.
- **Failed attempt:** Waiting for exactly 0 unconfirmed flushes before the unlock. A shadow's log may deliver the confirmation before the unlock is sent, and the shadow hung.
- **Cost:** No further round trip for the origin: after a flush of its reads, an unlock does not await its confirmation. The target learns of the end of an epoch with reads one round trip later.
  With 2 ranks over loopback TCP, in three alternating runs on a loaded machine, a lock, get and unlock of both ranks rose from 45-48 µs to 55-80 µs. A get with a fence took 37-43 µs before, and 25-39 µs after.
- **Test:** `tests/mpi/test_epoch_ends.py` forces the order for a fence, a complete and an unlock.
