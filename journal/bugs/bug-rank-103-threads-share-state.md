# RANK-103, RANK-104 and RANK-111: calls of several stages shared state

- **Found by:** An independent tester (a language model).
- **Symptom:** Two threads overwrote each other's MPI-IO records (RANK-103), failed in atomic mode (RANK-104), and got each other's intercommunicators (RANK-111).
- **Cause:** Other threads run between two stages of a call. The file pointer was read in every stage and advanced in the last. A rank could request a file's lock only once. All leaders used one hidden context.
- **Fix:** The first stage reserves the range and records it in the call's own state (`steps.record_value`). A thread waits in the engine until its rank's file lock is free. The leaders' context derives from the peer communicator's.
- **Audit:** The other calls of several stages keep their progress in the call (attributes, duplicates, request queries, external packing), change the tables only in their last stage (opening files, creating windows),
  use one atomic access (the shared pointer), or are collectives that the standard forbids two threads to make on one object at once.
- **Cost:** None. A job whose images come from format 3 keeps the leaders' one context, since one leader may be waiting in it.
- **Test:** `tests/mpi/test_threads.py`
