# LIMIT-102, RANK-106: a rank aborted far below the limit of unreceived messages

- **Found by:** An independent tester (a language model).
- **Symptom:** One buffered message of half the limit aborted its rank. So did seven rounds of a sixth of it with different message sizes, after which all of that memory stayed resident.
- **Cause:** The engine's heap rounded each size up to a power of two, never merged or split free blocks, and released pages only from 64 MiB on.
- **Fix:** `native/heap.py` has boundary tags: sizes are multiples of 64 bytes, and adjacent free blocks are merged. Objects that are never freed come from the other end of the arena. Free pages go back to the kernel once 32 MiB of them are resident.
- **Cost:** A released page costs a fault when it is needed again. So the threshold grows by what was released and then needed again, up to 512 MiB, and a program that packs the same buffers in each step faults only in its first steps. Blocks of up to 4 KiB still come from a list in constant time.
- **Test:** `tests/data_plane/test_heap.py`, `tests/data_plane/test_message_memory.py`
