# FILE-304: a `stat` of a mapped file made the program many times slower

- **Found by:** An independent tester (a language model), in the unreleased fix of FIELD-10.
- **Symptom:** Ten updates of a `numpy.memmap` of 32 MiB, each with an `os.path.exists` of it, took 9 s instead of 0.2 s. A loop that only read took 6 times as long.
- **Cause:** Each `stat` wrote back and dropped all mapped pages. The server cannot tell whether any is dirty, and has no write-back that keeps them.
- **Fix:** It does so only for a file of up to 128 KiB. A change of the time still writes back a file of any size.
- **Open:** So a larger file gets the time of a mapped write at its write-back, which a checkpoint can cause, as in the last release. POSIX permits that.
  Holding that time back until `msync` or the last close would not be exact: `munmap` sends no request if a checkpoint has cleaned the pages, so a `stat` after it would show no change at all.
  `cachestat` counts dirty pages without dropping them, but needs Linux 6.5 and a descriptor of the mount, which the server must not hold.
- **Tests:** `test_stat_keeps_the_pages_of_a_large_mapping`; expected to fail: the large case of `test_time_of_a_mapped_write_does_not_depend_on_its_write_back`
