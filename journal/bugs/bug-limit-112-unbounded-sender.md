# LIMIT-112: a rank that only sent filled its receiver's memory

- **Found by:** An independent tester (a language model).
- **Symptom:** A forcing reader sent 1 MiB in each step, and its slower receiver grew by 1.4 GB in 15 s. A leaf of `Gather` and the root of `Bcast` did the same.
- **Cause:** A waiting rank reads all its links, and a standard send never waited for its receive. The [earlier fix](bug-mpi-3-unbounded-lead.md) had gone with the redesign.
- **Fix:** A window for each pair of ranks, which only a stall extends. The target of one-sided calls requests large payloads, and builds large replies, a few at a time. See [flow control](../flow-control.md).
- **Cost:** A message beyond the window takes one more round trip. A program that needs more buffering than the window stalls once for each doubling, for about 25 ms, or for seconds if its receiver polls or uses `MPI_ANY_SOURCE`. The stored state has new fields.
- **Test:** `tests/data_plane/test_flow_control.py`, `tests/faults/test_messages_in_flight.py`
