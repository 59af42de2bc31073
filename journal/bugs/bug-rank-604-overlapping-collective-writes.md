# RANK-604: overlapping collective writes kept other bytes than MPICH

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** All ranks write a header that only rank 0 has filled. MPICH kept rank 0's bytes in 239 of 240 writes (5 of 7 on a loaded machine), and tideover the highest rank's. From 512 KiB on, the result varied between calls.
- **Cause:** An aggregator copied in ascending order of the ranks, and coarse ranges were not aggregated. The standard leaves the result undefined.
- **Fix:** With MPICH an aggregator copies in descending order. Before coarse writes the ranks gather their lists of ranges, and aggregate if two share a byte. A test of spans alone would also aggregate large interleaved tiles.
- **Limit:** Nonblocking and atomic writes stay unordered, and so do those with over 256 MiB for one stripe of 16 MiB.
- **Cost:** An `Allgather` and an `Allreduce` for each collective write whose mean ranges have 512 KiB or more.
- **Test:** `test_overlapping_collective_writes_have_an_order` in `tests/mpi/test_library_files.py`
