# LIMIT-111, LIMIT-103, RANK-109: messages in flight exhausted or crashed a checkpoint

- **Found by:** An independent tester (a language model).
- **Symptom:** With 954 MiB of unreceived messages, the kernel killed the supervisor of a node with 2,300 MiB. An unreceived message or a packed buffer of 4 GiB failed every checkpoint.
- **Cause:** Each payload was copied into a value of one MessagePack document, which was then copied into the piece, outside the memory budget. A value ends at 4 GiB. The interpreter also handled each message.
- **Fix:** Payloads, packed buffers and unread bytes are a *payload stream* that follows the rank's pages (`mpi/hosting/payloads.py`). It is read in blocks from the engine's memory, so the page store budgets it, recognizes unchanged pages and omits zeros. Native code writes and reads the records of unreceived messages.
- **Cost:** The stored state has new fields. A pending *request* is still saved by the interpreter.
- **Test:** `tests/data_plane/test_message_memory.py`, `tests/faults/test_messages_in_flight.py`, `tests/compatibility/test_version_3_jobs.py`
