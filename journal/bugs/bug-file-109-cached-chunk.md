# FILE-109: a damaged chunk in the disk cache reached the program

- **Found by:** An independent tester (a language model).
- **Symptom:** One changed bit on the disk of a node reached the result of a job that exited with 0.
- **Cause:** A read of a range checked only its length.
- **Fix:** The cache keeps a checksum of each 16 KiB in memory, and each read verifies those that it touches. A damaged chunk is fetched again; if the store lacks it, the job rolls back.
- **Cost:** Measured CPU time of the cache alone, from the page cache, in three alternating runs on a busy machine (before in parentheses), in µs: a read of 1 MiB 217, 218, 189 (119, 123, 177); of 128 KiB 27, 31, 24 (15, 15, 21); of 4 KiB 3.5, 3.9, 2.8 (1.0, 1.0, 1.5); a write of 1 MiB 462, 550, 718 (337, 352, 496). So its reads fall from 5.9 to 8.8 GB/s to 4.8 to 5.5 GB/s. The throughput through FUSE was not measured.
- **Tests:** `test_damaged_byte_on_the_disk_is_never_read`
