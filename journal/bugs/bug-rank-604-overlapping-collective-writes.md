# RANK-604: overlapping collective writes kept other bytes than MPICH

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** All ranks write a header that only rank 0 has filled. MPICH kept rank 0's bytes in 239 of 240 writes (5 of 7 on a loaded machine), and tideover the highest rank's. From 512 KiB on, the result varied between calls.
- **Cause:** An aggregator copied in ascending order of the ranks, and coarse ranges were not aggregated. The standard leaves the result undefined.
- **Fix:** With MPICH an aggregator copies in descending order. Before coarse writes the ranks gather their lists of ranges, and aggregate if two share a byte. A test of spans alone would also aggregate large interleaved tiles.
- **Limit:** Nonblocking and atomic writes stay unordered, and so do those with over 256 MiB for one stripe of 16 MiB.
- **Cost:** An `Allgather` and an `Allreduce` for each collective write whose mean ranges have 512 KiB or more. On two local nodes with one rank each, and three shared cores, it is within the noise. More ranks and a real network were not measured.
  These are the median microseconds of a `Write_at_all` without overlap, in three alternating runs of 658f6103's parent and of 658f6103:

  | Bytes for each rank | Before | After |
  |---|---|---|
  | 4 KiB (no further collective) | 84, 60, 108 | 75, 70, 104 |
  | 512 KiB | 1,508, 1,713, 1,762 | 1,561, 1,656, 1,698 |
  | 8 MiB | 23,683, 27,327, 25,891 | 23,243, 27,368, 27,390 |

- **Test:** `test_overlapping_collective_writes_have_an_order` in `tests/mpi/test_library_files.py`
