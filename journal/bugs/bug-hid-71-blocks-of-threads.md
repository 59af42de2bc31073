# HID-71: a restore exchanged the blocks that threads had allocated

- **Found by.** An independent tester (a language model).
- **Symptom.** Tiles that an OpenMP loop had allocated in set-up had each other's sums after a reclaim, with exit code 0. A `std::map` that
  two threads had filled crashed the replacement.
- **Cause.** A block from set-up was identified by its size and by the order of allocation, which depends on the threads' timing.
- **Fix.** Blocks of a size that another thread has allocated are ordered by a walk from the library's variables. If such blocks point to
  each other, even that order may differ, so every piece holds them and the pointers to them.
- **Failed attempt.** A digest of their links, to stop on another shape, missed the map.
- **Still open.** A block that only `threadprivate` data reaches keeps the order of allocation, and that data is not saved.
- **Cost.** One more scan after step 0. With a tree or list, pieces hold the threads' unchanged blocks too.
- **Test.** `test_blocks_that_threads_allocate_in_another_order_survive_reclaim`.
